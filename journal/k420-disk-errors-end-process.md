# K420: two disk errors ended the process at every start

**Found by** a model testing the servers. A registry with a read-only `data/` exited when healing removed its replicas.
Any process exited if its control file had a bad sector.

**Cause.** Nothing caught an `OSError` from the deletion, or from reading that file.

**Fix.** A failed deletion is logged, and the data stays until the process next starts. A control file whose read fails with `EIO`,
`EBADMSG` or `EUCLEAN` counts as one with a wrong checksum: the process fetches the state from the ledger. Other errors still end the start.

A second test of the servers found two more places: a failed `stat` of an unassigned group's directory ended the registry at a change of topology, and a failed listing its status replies. Both now continue.

**Cost.** As after a wrong checksum, the process forgets the revocations that only its file held.

**Tests.** `tests/raft/test_group_removal.py` and `tests/node/test_control.py`.
