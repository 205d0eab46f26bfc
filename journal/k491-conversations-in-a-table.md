# K491: conversations in a CSV file were trained as their source text

**Found by** a model testing record files and recipes. All 100 done conversations were trained again, as texts such as `[{'role': ...`.

**Cause.** Every value of a table is a string, and nothing noticed that a column held serialized lists.

**Fix.** The check for ambiguous tables refuses a selected column whose values all start like a list of objects. Declaring the format reads them as strings, with their earlier tags. Parsing them instead would have changed tags in existing runs.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** One more substring test per line. A column of JSON lists that are meant as strings needs `--format`.
