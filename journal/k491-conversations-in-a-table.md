# K491: conversations in a CSV file were trained as their source text

**Found by** a model testing record files and recipes. All 100 done conversations were trained again, as texts such as `[{'role': ...`.

**Cause.** Every value of a table is a string, and nothing noticed that a column held serialized lists.

**Fix.** The check for ambiguous tables refuses a selected column whose values all start like a list of objects. Declaring the format reads them as strings, with their earlier tags. Parsing them instead would have changed tags in existing runs.

A model testing the fix found that an index of 0.5.0 bypassed the new refusals, so the parser version was raised, which rebuilds the index but spends no key quota. It also found that the first advice, to export the table, left the values as strings.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** One more substring test per line. A column of JSON lists that are meant as strings needs `--format`.

**Typed formats.** JSON, Parquet and Arrow can hold the same strings. Such a file is refused if its whole first block has them, unless the field is `text` or the format is declared.
