# K56: Tables gave a record another tag

Found by a model testing the sources. Done records were trained again from a CSV file with `True` or `4.0` among several fields,
and from TSV files with `\n` escapes or whole quotations.

**Cause.** A table does not state its column types, quoting or escapes, and the reader assumed strings, RFC 4180 and none.

**Fix.** `table_ambiguity.py` refuses the file unless its own rows settle the question, and names all ambiguities in one message.
Equating `True` with `true` was rejected, since two different strings would get one tag. Timestamps remain strings in each
format's own spelling.

**Tests** (in `tests/sources` unless a path is given). `test_round_trip.py::test_an_escaped_table_is_never_read_literally`,
`test_ambiguous_files.py`.

**Cost.** Such files need another export or a declared format. A table with a numeric column among several fields is parsed twice.
No tag changes.
