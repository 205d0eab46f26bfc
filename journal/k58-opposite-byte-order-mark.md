# K58: A byte-order mark of the other order passed

Found by a model testing the sources. A big-endian file under `utf-16-le` was trained as one record of CJK characters.

**Cause.** The check compared only the start of the codec's name.

**Fix.** Each mark lists the codecs that decode it, for UTF-16 and UTF-32.

**Tests** (in `tests/sources` unless a path is given).
`test_ambiguous_files.py::test_a_byte_order_mark_of_the_other_order_is_refused`.

**Cost.** None.
