# K232: Chunks that were queued for a hung store timed out in turn

**Found by** a model checking histories under faults, as an untraced stall.

**Symptom.** With five servers in three zones and an 18 MB model, one server's disk hung and its zone's other server was killed. Members had no update accepted for up to 14 s.

**Cause.** A trace of slow calls showed one store's `ReplicateChunks` to the hung one timing out after 3 s, up to four times in a row. Replications that had chosen that peer waited for its window,
and each was sent when the previous one failed. Small blobs already failed together.

**Fix.** A chunk fails if a call to its peer failed while it was queued, so its replication chooses another peer.

**Tests.** `tests/store/test_peer_sender.py`.

**Cost.** After one failed call, the queued replications start again at another peer, although the first may have recovered.

**Measured** on a busy host, with ten such faults each. The longest gap between a member's updates, which includes a task of about 2 s, was 13.9 s before the fix and 6.4 s after it. It was over 7 s in four faults, and now in none.
