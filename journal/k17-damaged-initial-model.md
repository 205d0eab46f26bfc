# K17: A damaged initial model became version 0

**Found by** a model testing aggregation.

**Symptom.** One block of the aggregator's copy was overwritten before the first start. Version 0 had 1,024 wrong weights, and `audit` passed.

**Cause.** The file had no digest.

**Fix.** `init` puts its digest into the manifest. Each aggregator checks its own copy before its first slice of version 0, and fails with the file's path. One with an intact copy can publish instead.

A run that an earlier release created has no digest, and has usually published version 0 already. Every release left a copy in the cluster directory, so `audit` and `model export`
compare version 0's digests with it, and fail if they differ. If such a run has never started, `up` compares the aggregators' copies with it first.
So does `audit` until version 0 is published. The fix's tester showed that it had passed such a run, and that its start had made the next `up` skip the comparison.

**What remains.** A member's downloads and tasks are not checked in such a run, and cannot be. Take a run whose aggregator's copy was damaged, and another whose operator gave `init` those very weights.
The earlier release put no digest of the trained weights into a node's directory or the credentials, so every server and member has the same inputs in both runs, and the second must work.
Only the cluster directory differs, and only the operator's commands read it. The upgrade steps therefore ask for one `audit`.

**Tests.** `test_damaged_copy_does_not_become_version_0` and the following in `tests/cluster/test_initial_model.py`.

**Cost.** `init` and each aggregator hash the model once. One new field in the manifest.

**Later.** The [explicit migration](migration-of-released-data.md) and the finalization both make that comparison, so it no longer depends on an audit.
