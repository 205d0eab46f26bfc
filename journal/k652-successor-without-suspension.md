# K652: a successor that 0.5.0 recorded counts as abandoned

**Found by** a model reading the restore code.

**Symptom.** Release 0.5.0 restores a serving run in which no member may exclude records. A later restore of the old run, from another backup that lacks the record of the first, asks for no confirmation. It lacks the revocations of the first restored run: with the real release, a member that was revoked there trained.

**Cause.** Release 0.5.0 suspends no such run, but records the successor in its ledger. A successor of an unsuspended run counts as abandoned.

**Fix.** None has been tried. The ledger's state is the same as after a resumption. Requiring a backup's record of the resumption would refuse a resumed run's restore from any backup that was begun later. With `--previous-run`, the source backup could decide, but it also lacks the resumptions of 0.5.0.

**Test.** An expected failure in `tests/cluster/test_known_backup_bugs.py`.
