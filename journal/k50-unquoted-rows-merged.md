# K50: Unquoted rows were merged

Found by a model testing the sources. 1,000 rows with the delimiter `|` or `;` became 600 records, one of them with 400 values of
another column.

**Cause.** The check for an unclosed quotation ran only for tabs, and `--format`, which a `.txt` file needs, turned it off.

**Fix.** At the first quotation mark or backslash, `table_ambiguity.py` reads the table until a row proves that its writer quotes.
Without such a row, a value that spans lines which look like rows refuses the file. `tsv-unquoted` takes every delimiter. `format`
settles the question only for `.csv` and `.tsv` files, where it has no other purpose. A single-column CSV file without a bare
quotation mark is read by RFC 4180, since every text with a line break would otherwise be refused.

**Tests** (in `tests/sources` unless a path is given). `test_round_trip.py::test_an_unquoted_table_is_never_merged_or_stripped`,
`test_ambiguous_files.py`.

**Cost.** A table with quotation marks and no proof of quoting is parsed twice.

## What no reader can fix

```
text
"It begins here
and ends here"
```

Python's `csv.writer` writes these bytes for one record with a line break. A program that joins lines writes the same bytes for two records with a quotation mark each.
A reader is a function of the bytes, the name and the options, so without an option it misreads one of them or refuses both. Refusing both would refuse the default output of
the common writers for any single column of multi-line texts without quotation marks. So a `.csv` file that is valid RFC 4180 and has no sign of another writer is read by that standard, and
`--format tsv-unquoted` gives the other content. `test_both_contents_of_a_byte_identical_file_can_be_read` builds the file both ways.
