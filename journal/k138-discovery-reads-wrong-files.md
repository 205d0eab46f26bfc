# K138: Discovery read files that it must not

A model testing the client trained another file than `link/../corpus.jsonl` names, `Test.csv` beside `Train.csv`, and a Delta Lake partition's deleted rows.

**Cause.** `..` was removed lexically. Only a path's last lower-case split word counted. A table's log was looked for only at or below the source.

**Fix.** `..` follows a link first. Split words match in any case, except in titles, and directories are also compared alone. The ancestors of a
partition or `data` directory are checked for a log.

**Tests.** `test_source_paths.py`, with hand-written table layouts. **Cost.** A few `stat` calls per source.
