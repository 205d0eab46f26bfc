# K497: ordinary tables were refused

**Found by** a model testing record files.

| Table | Cause | Fix |
|---|---|---|
| A log with the type `text` and UUIDs was "a second header" | The rule compared the first characters of two rows, and counted empty names | A word counts only in a column whose earlier values are all numbers or dates |
| `skip_invalid` did not skip a malformed row with U+FEFF | Every such row was taken for joined parts | It is an error only if a column's name follows the mark |
| A header cell had a line break | The delimiter and the line ending came from the first line | They come from the whole first row |

**Not covered.** In a table `input,output`, the row `output,input` is still an error, whose remedy is JSON Lines. A reordered header is far more likely.

**Tests.** `tests/sources/test_misread_structure.py`.

**Cost.** For a row that could be a header, the earlier rows are read again, at most once per column.
