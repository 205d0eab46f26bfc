# K113: an interrupted `enroll` could not be repeated

A model testing durability killed it between a file's creation and its write. The empty file failed every repeat, although the token was spent.

**Cause.** Private files were written under their final name.

**Fix.** They are synced under a temporary name and then linked, or renamed where there are no hard links. A repeat that finds complete credentials and their key file deletes the key file and succeeds.

**Tests.** `tests/runtime/test_private_files.py`. **Cost.** A kill may leave a `.tmp` file with mode 0600.
