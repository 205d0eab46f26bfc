# K51: Files were silently left out

Found by a model testing the sources. A glob trained 200 of 300 records when a directory could not be listed, and an unrelated
`state.json` beside an Arrow file hid its whole subtree.

**Cause.** `glob.glob` ignores every OSError. A missing `_data_files` or `splits` member counted as an empty list.

**Fix.** `globbing.py` expands patterns and raises every error but absence. A metadata file applies only if it has that member,
and is otherwise an ordinary JSON file. Files that real metadata leaves out get a warning.

**Tests** (in `tests/sources` unless a path is given). `test_globs.py`.

**Cost.** A glob through an unreadable directory now fails, as the directory did. An unrelated `state.json` without the text field
is an invalid file.
