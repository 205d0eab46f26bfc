# K138: Discovery read files that it must not

A model testing the client trained another file than `link/../corpus.jsonl` names, `Test.csv` beside `Train.csv`, and a Delta Lake partition's deleted rows.

**Cause.** `..` was removed lexically. Only a path's last lower-case split word counted. A table's log was looked for only at or below the source.

**Fix.** `..` follows a link first. Split words match in any case, except in titles, and directories are also compared alone. The ancestors of a
partition or `data` directory are checked for a log.

A second model still trained `wiki_Test.txt`, `Test_data/` and a link to a partition. Names in one directory that differ only in their split word, digits and separators
are now splits in any spelling, and so is a capitalized word beside a lower-case `train`. Every directory that supplies a file is checked for a table's log.

**Titles.** `The-Great-Train-Robbery.jsonl` beside `The-Turing-Test.jsonl` is refused, and that stays. The same two files could be a training and a test split, so the
directory is ambiguous. Naming the files, as an unquoted shell glob does, reads them.
The second fix also refused `The Train.txt` beside `The Test.txt`, which 0.3.0 read, as its tester showed. A `.txt` name of an article and one capitalized word is now a title.
Taking every capitalized word after a space for a title failed: another tester then trained `IMDB Test/` beside `IMDB Train/`. No rule on names can tell those from `Teacher Training/` and `Teacher Evaluation/`, so both pairs are refused.

**Tests.** `test_source_paths.py`, with hand-written table layouts. **Cost.** A few `stat` calls per directory.
