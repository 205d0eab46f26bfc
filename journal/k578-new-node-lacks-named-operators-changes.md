# K578: a new node lacked a named operator's quota and revocations

**Found by** a model testing the operator's tools. A replaced key node that could not reach the ledger tagged 5,000 records for a member with a quota of 300, and for a revoked one.

**Cause.** `node add` and `node replace` wrote what `cluster.toml` and `members.toml` had. A named operator's changes are only in the ledger.

**Fix.** Both commands first copy the ledger's settings and revocations into the directory. For a cluster that is stopped on this host, they read its stored replicas.

**What remains.** `node replace` must work while a running ledger has no leader. It then uses the directory's values, until the node reaches the ledger.
The test's case `replace without a leader` is a strict xfail. A refusal would block the recovery that needs this command.

**Test.** `test_new_key_node_has_the_quota_and_revocations_of_a_named_operator`.
