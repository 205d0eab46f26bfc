# K149: A server with a hung disk applied no further revocation

A model that checked recorded histories revoked two members while one server's syncs hung. The second still read the model through that server.

**Cause.** The loop that follows the ledger's revocations waited for its file to be synced before it polled again.

**Fix.** A separate task saves the newest state.

**Test.** tests/node/test_control.py. **Cost.** None.
