# K652: a successor that 0.5.0 recorded counts as abandoned

**Found by** a model reading the restore code.

**Symptom.** Release 0.5.0 restores a serving run in which no member may exclude records. A later restore of the old run, from another backup that lacks the record of the first, asks for no confirmation. It lacks the revocations of the first restored run: with the real release, a member that was revoked there trained.

**Cause.** Release 0.5.0 suspends no such run, but records the successor in its ledger. A successor of an unsuspended run counts as abandoned.

**Fix.** A successor that the ledger's change log lists after the last resumption is not abandoned. `bodega exclusions allow` abandons it.

**Remains.** The change log is read only from a serving ledger, and has only the last 16,384 entries. Requiring a backup's record of the resumption instead would refuse a resumed run's restore from any backup that was begun later.
A model testing the fix found that the refusal does not name `bodega exclusions allow` (K762). Its advice is shared with refusals for which that command would be wrong.

**Test.** `test_restore_needs_a_successor_that_release_0_5_recorded_without_a_suspension`, which is an expected failure for a stopped cluster.
