# K48: A table stored by columns was one record

Found by a model testing the sources. pandas' default `to_json` file of 1,000 rows was trained as one record, with exit status 0,
and another member trained the rows again.

**Cause.** Any list or object in the selected field is a structured record, and nothing looked at the layout of the file.

**Fix.** `json_tables.py` refuses a top-level object whose members are parallel columns, by keys or by length, pandas' `split` and
`table` layouts, and one such table per line. Conversations and objects inside an array are always records. Reading the columns
was rejected: `{"text": ["a", "b"]}` is also a valid single record.

**Tests** (in `tests/sources` unless a path is given). `test_round_trip.py::test_json_is_read_by_rows_and_refused_by_columns`,
`test_ambiguous_files.py`.

**Cost.** A file with one record that has only equally long lists must wrap it in an array. The first record of each JSON file is
decoded twice.
