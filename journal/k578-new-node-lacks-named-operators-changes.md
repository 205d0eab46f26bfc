# K578: a new node lacked a named operator's quota and revocations

**Found by** a model testing the operator's tools. A replaced key node that could not reach the ledger tagged 5,000 records for a member with a quota of 300, and for a revoked one.

**Cause.** `node add` and `node replace` wrote what `cluster.toml` and `members.toml` had. A named operator's changes are only in the ledger.

**Fix.** Both commands first copy the ledger's settings and revocations into the directory. If the ledger does not answer, they read its replicas on this host, stopped or running.
A first version did that only if no replica called itself the leader, and missed a leader that had just lost its majority.

**What remains.** Replicas on other hosts cannot be read, and no message asks a follower for its revocations. The quota also needs a majority of intact replicas.
`node replace` then uses the directory's values, until the node reaches the ledger. A refusal would block the recovery that needs this command.
The test's case `replace on another host without a leader` is a strict xfail.

**Test.** `test_new_key_node_has_the_quota_and_revocations_of_a_named_operator`.
