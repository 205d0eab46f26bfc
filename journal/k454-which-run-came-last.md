# K454, K468: restores disagreed on which run came last

Found by a model testing backups and exclusions.

**Symptom.** A restored run that was replaced before its first backup never counted as replaced. Later restores were refused, lost revocations and exclusions, or revived lifted ones, and its backup pruned the live run's. A restored next run waited again for exclusions that it had (K468).

**Cause.** A run counted as replaced only if it had written a restore point. Rosters, exclusions, controls and backups each ordered the runs in their own way, and a directory's initial policies outranked the restore point's.

**Fix.** `RunLineage` computes the order once, from the newest restore point, the backup's records of restores, the old ledger's successors and the directory's `replaced-runs`. A restore must read each run that may be in use, and `merge_old_runs` lists every possible loss in one refusal. A run's own lineage and suspension decide whose lifts and controls count; initial policies come last. A backup continues only a run that its own has replaced.

This also closed two related losses: a restore from a second backup location, and a second `init --previous-run` of one run, missed the successor's revocations.

**Rejected.** Ordering by time needs the operators' clocks. Taking the highest lift count drops the exclusions that the other run has reported since, so that case is refused.

**Cost.** An abandoned restore needs `--previous-run` or a confirmation in the next restore. If the old run is backed up after a restore, the next restore must read both runs. Reading a serving ledger now takes a cut, which may publish one model version early.

**Tests.** `tests/cluster/test_run_lineage.py`, `test_replaced_runs.py` and the random sequences of `test_handover_sequences.py`.

## K541 and K543: a resumed run

A model testing restores abandoned a restored run, and resumed the old one with `exclusions allow`. Only the old ledger's cleared suspension showed that. A restore that could not read this ledger did not ask for it, and lost its exclusions and revocations without a confirmation (K541). A killed restore set the suspension again, so its repetition took the abandoned run's lift (K543).

`exclusions allow` now writes an empty file per abandoned successor into the directory's backups. Such a run is in use, whatever its suspension, until it has a further successor. The command therefore lists each of those backups, as a revocation does.

A model testing that fix found two gaps. At first a successor's restore point cancelled the record, even one from before the resumption. Ordering the two would not suffice: a later backup of the successor does not suspend the resumed run either. So the rule is deleted. An operator who returns to the successor must let the next restore read both runs, or confirm.

Also, the command ended the suspension first, and at most warned if it knew no backup or could not write one. It now writes the record after checking its arguments and before the change, and refuses otherwise. `--backup` names a location, and `--ignore-unavailable-backups` confirms the risk. A run without a successor, a backup or a suspension is not refused. The ledger does not tell a next run from a restored one, so the refusal covers both.

If the command knew one backup, it missed another, such as a named operator's or a copy. One rule now covers both: the backup from which a run was restored is the authority on whether it was abandoned.
`exclusions allow` refuses until it has written to a backup with each restored successor's record. A next run's id has the prefix `next_` in the ledger, so it needs no backup.
A restore also reads the resumptions in the backups that `--previous-run` has used. If one is unreadable and a replaced run wrote the newest restore point, it asks for that run. A confirmation for an unread run names its unread predecessors too.

**Rejected.** Asking for every unreadable predecessor. Whether or not a stopped predecessor was resumed, a restore has the same inputs unless the resumption wrote to them, so the rule would refuse every restore of a run that has replaced a lost cluster.

**Limit.** A restore from a restore point of the abandoned run, in another backup, continues that run, as starting it does. It learns of the resumption only with `--previous-run` and a readable original backup. An operator who names only a copy in `--backup` leaves the original unaware.

The tests are `test_resumed_run_*`, `test_restore_from_a_copy_*` and `test_resumption_*` in `tests/cluster/test_replaced_runs.py`.
