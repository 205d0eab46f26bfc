# K36: A download lacked accepted updates

**Found by** a model that followed up leads on the real system.

**Symptom.** In a 2 | 3 partition, `model download` exited with 0 and wrote 2 of 8 accepted updates.

**Cause.** The ledger answered a member's `GetModelVersion` without confirming its leadership, because any version is a valid start for a task. A download sends the same request.

**Fix.** Every `GetModelVersion` confirms leadership. That also covers
`download_model`, the retry after a collected version, Flower's final model and clients in other languages. Comparing the answer in the client would have covered only the first two.

**Test.** `test_deposed_leader_gives_a_member_no_version_to_export` in `tests/ledger/test_ledger_guards.py`.

**Cost.** One round trip between the ledger's replicas per download, and per task.
