# K413: a follower gave up intact data, and then waited for a dead peer

**Found by** a model testing follow-ups of the storage bugs. A follower needed a snapshot that did not fit beside its state, while the third voter was down.
Space was freed 15 s later, and the shard still had no leader.

**Cause.** The follower always started a repair. A replica under repair has no proof of what it acknowledged, so with three voters it needs both peers.

**Fix.** The snapshot's manifest says whether every other voter answers the leader. If not, the follower reports `ENOSPC`, keeps its data and tries again.
A sender of 0.5.0 omits the field, so the follower waits for space.

**Failed attempts.** The leader's test for check-quorum counts a dead voter as active for the first second of a term, which is exactly when the follower asks; the voter must have acknowledged in this term.
Moving the data back after a blocked poll did not end the wait: the poll has already begun a new lineage, so the old mark proves nothing.

**Limit.** A voter that fails just as the repair begins delays it until that voter returns, as for any other repair.

**Test.** `tests/raft/test_snapshot_space.py`.
