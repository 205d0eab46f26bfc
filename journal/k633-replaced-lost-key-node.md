# K633: the replacement of a lost key node admitted a revoked member

**Found by** a model testing [K578](k578-new-node-lacks-named-operators-changes.md)'s fix. On a stopped local cluster whose `nodes/key-1` was deleted, the new node lacked a named operator's revocation and quota.

**Cause.** The stored ledger was read only if every node's directory was present and stopped.

**Fix.** It is read if nothing runs from the directories that are present. Its settings then still needed every replica's directory; a majority of the voters now suffices.

**Tests.** The case `replace a lost directory while stopped` of K578's test, and `test_new_key_node_has_a_named_operators_quota_beside_a_lost_server`.
