# K498: a concatenated names file put a byte-order mark into a name

**Found by** a model testing record files. Neither `enroll --name` nor `member revoke` found the member.

**Cause.** Only the file's first mark was removed.

**Fix.** Marks are removed from both ends of each line. One inside a line is refused, since it joins two names.

**Tests.** `test_concatenated_names_file_gives_names_without_marks` in `tests/cluster/test_enrollment.py`.

**Cost.** None.
