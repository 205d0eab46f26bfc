# K495: one conversation per line was cut into messages

**Found by** a model testing record files. 40 conversations were trained as 42 separate turns.

**Cause.** Any number of top-level arrays counted as concatenated files.

**Fix.** A second array is refused if the first ends with a message: an object whose `role` or `from` is a usual speaker. The key alone would also refuse concatenated arrays of letters.

**Still open.** Rows inside a wrapper object become one record if the wrapper's member is selected. A file with one dialogue under other keys has the same shape and is read correctly today, so a refusal needs a remedy that does not rewrite every such file. It has an expected failure.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** Concatenated arrays of single messages must be written one per line.
