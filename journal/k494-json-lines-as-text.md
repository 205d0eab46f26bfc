# K494: JSON Lines were trained as raw text

**Found by** a model testing record files. Done records were trained again with their markup: from a `.txt` file whose first line exceeds 4,096 bytes, and from a `.jsonl` file after `--format text` was advised for another file.

**Cause.** The check dropped the incomplete line of its prefix, and `format` applies to every file.

**Fix.** JSON is recognized by its start, and a header by its own line. `--format text` is refused for a source that has both `.txt` files and files whose extension names another format.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** Such a source needs two commands. Prose that starts with `{"name":` needs `--format text`.

**Unquoted tables.** The advised `--format tsv-unquoted` also applied to a source's other tables. With several files, one that shows a quoting writer is now refused. A table whose only quoting is optional does not show that, so the advice also asks for a separate command.
