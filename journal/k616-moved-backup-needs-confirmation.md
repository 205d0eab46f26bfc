# K616: a restore from a moved backup needs a confirmation

Found by a model testing the fixes of restores.

**Symptom.** After a restore and a move of the backup, `restore --previous-run` of the restored run says that an unreadable backup may record a resumption.

**Cause.** The directory lists the old location.

**Fix.** None. A moved backup has the same files as a copy whose original is unmounted, and that original may record a resumption (K541). A symbolic link at the old location makes it readable again.

**Cost.** None.

**Tests.** An expected failure in `test_known_backup_bugs.py`.
