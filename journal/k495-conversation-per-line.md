# K495: one conversation per line was cut into messages

**Found by** a model testing record files. 40 conversations were trained as 42 separate turns.

**Cause.** Any number of top-level arrays counted as concatenated files.

**Fix.** A second array is refused if the first ends with a message: an object whose `role` or `from` is a usual speaker. The key alone would also refuse concatenated arrays of letters.

**Wrapped rows.** 300 rows inside `{"data": [...]}` became one record when `data` was selected. A `.json` file is now refused if the selected member of its only object is a list of objects without `role`, `from` or `speaker`. One dialogue under other keys has the same shape, so `--format json` reads it with its earlier tag.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** Concatenated arrays of single messages must be written one per line.
