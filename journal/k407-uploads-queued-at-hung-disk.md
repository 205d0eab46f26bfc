# K407: uploads stayed queued at a hung disk

**Found by** a model testing the stores. One store's disk hung, and another store was paused for 15 s. Up to all eight members then had no update accepted until the disk returned.

**Cause.** During the pause, uploads tried the hung store as a last resort. A store confirms its queued calls, which extends their timeouts, and a call that was knowingly sent to a suspect store ignored its report for good.

**Fix.** Such a call remembers which other stores were suspect. It ends once one of them has recovered, if it has waited for its timeout and is not transferring.
A fixed deadline was rejected: an overloaded store that is the only choice would then send every call to the back of its queue.

**Test.** `tests/transport/test_last_resort_store.py`.
