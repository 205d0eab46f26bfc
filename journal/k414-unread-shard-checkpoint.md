# K414: nothing read an idle shard's checkpoint

**Found by** a model testing the servers. A bit flipped in the checkpoint on one server after the other. Three audits exited with 0,
and after a restart the shard had no leader.

**Cause.** The digest hashes the sessions in memory, and the scrub read only the runs.

**Fix.** The audit, the export and the scrub share `_verify_checkpoint` (`shard/storage.py`), which reads the checkpoint and the expiries.

**Cost.** Each replica reads both files once per 360 steps of the index's scrub, an hour by default.

**Tests.** `tests/shard/test_checkpoint_scrub.py`.
