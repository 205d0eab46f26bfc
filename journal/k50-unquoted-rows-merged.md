# K50: Unquoted rows were merged

Found by a model testing the sources. 1,000 rows with the delimiter `|` or `;` became 600 records, one of them with 400 values of
another column.

**Cause.** The check for an unclosed quotation ran only for tabs, and `--format`, which a `.txt` file needs, turned it off.

**Fix.** At the first quotation mark or backslash, `table_ambiguity.py` reads the table until a row proves that its writer quotes.
Without such a row, a value that spans lines which look like rows refuses the file. `tsv-unquoted` takes every delimiter. `format`
settles the question only for `.csv` and `.tsv` files, where it has no other purpose.

**Tests** (in `tests/sources` unless a path is given). `test_round_trip.py::test_an_unquoted_table_is_never_merged_or_stripped`,
`test_ambiguous_files.py`.

**Cost.** A table with quotation marks and no proof of quoting is parsed twice.

## One column

```
text
"It begins here
and ends here"
```

Python's `csv.writer` writes these bytes for one record with a line break. A program that joins lines writes the same bytes for two records with a quotation mark each.
A reader is a function of the bytes, the name and the options, so without an option it misreads one of them or refuses both.

Release 0.4.0 read them by RFC 4180, on the argument that a refusal would hit every single column of multi-line texts. That overstated it. Real texts soon show a quoting writer: a comma
or a doubled quotation mark in any quoted value, rows that end with CRLF around texts with LF, or a column in which every value is quoted. Only a file with none of these is now refused, with
both remedies: `--format csv` and `--format tsv-unquoted`. `test_both_contents_of_a_byte_identical_file_can_be_read` builds the file both ways.
