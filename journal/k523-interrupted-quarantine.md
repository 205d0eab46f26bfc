# K523: an interrupted move of a replica's data left it waiting for the override

**Found by** a model injecting disk errors on two servers of three. All syncs failed for 2 s, and then directory syncs for 4 s. The ledger and both shards then had no leader, even after a restart, although every file was intact.

**Cause.** The `repair` file was written, and the moves to `damaged/` failed. The replica then counted as damaged, but had no data in `damaged/` to move back. An interrupted move back ended in the same state.

**Fix.** A start with `repair` first completes the move to `damaged/`, so the usual rule can move the data back. A repair that deletes `damaged/` for its space leaves an empty `released/`,
so that a partial copy from the peers is never taken for the replica's own data.

**Tests.** `tests/raft/test_interrupted_quarantine.py` fails each sync and rename of both moves in turn.
