# K602: an abandoned run's lift removed the exclusions of a lost, resumed run

Found by a model testing the operator's commands.

**Symptom.** A restore of the resumed run's own restore point, with `--trust-backup-members`, trained records that only the abandoned run had lifted.

**Cause.** Only the runs that were read and the writer of the newest restore point took part in the comparison of lifts.

**Fix.** A resumed run takes part with the exclusions of its last restore point, whichever point is restored.

**Cost.** After a resumption, a restore reads the description of every restore point. If the abandoned run has pruned all of the resumed run's, its lift applies; the refusal says that the resumed run's exclusions can be lost.

**Tests.** `test_abandoned_runs_lift_keeps_the_exclusions_of_an_unread_resumed_run`. The pruned case is an expected failure in `tests/cluster/test_known_backup_bugs.py`.
