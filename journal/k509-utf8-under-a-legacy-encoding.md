# K509: the advised `--encoding` garbled the UTF-8 files of a source

**Found by** a model testing clients and record files. In a directory with a cp1252 table and UTF-8 JSON Lines, 20 done records and an excluded one were trained as mojibake.

**Cause.** `encoding` applies to every file, and cp1252 decodes nearly any bytes.

**Fix.** Under another encoding, a file that is valid UTF-8 and not only ASCII is refused.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** Under another encoding, a file is read once more up to its first invalid UTF-8 sequence, so an ASCII file is read twice. A legacy file that is valid UTF-8 by chance must be converted.
