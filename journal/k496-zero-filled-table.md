# K496: a table with a zero-filled range was trained

**Found by** a model testing record files. A record with 4,096 NULs was trained, and 49 of 300 texts were missing.

**Cause.** The `csv` module accepts NUL since Python 3.11, and only the first line was checked.

**Fix.** 128 consecutive NULs, one sector in UTF-32, make the file invalid. Single NULs stay text, as in JSON Lines, so those records keep their tags.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** One more substring test per line.
