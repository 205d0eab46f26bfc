# K53: `lookup` called done records unclaimed

Found by a model testing the sources. `--structured '["q", 42]'` and a text file with a byte-order mark were `unclaimed` after
they had been trained.

**Cause.** `lookup` encoded an array as one field's list, in which scalars keep their types, and kept U+FEFF.

**Fix.** `lookup` decodes JSON as a source does, asks for each row that its argument can stand for, and reports the most advanced
state. With `--text-field` it takes whole rows, which have exactly one identity.

**Tests** (in `tests/sources` unless a path is given).
`tests/client/test_source_commands.py::test_lookup_takes_records_as_their_files_have_them`.

**Cost.** Two OPRF evaluations for an argument with two readings.
