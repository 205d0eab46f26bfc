# K531: a new key node ignored the ledger's quota

**Found by** a model testing the servers. With a quota of 300 from `bodega settings`, a member tagged 5,000 records in the next run, whose key nodes had started while the registries were down.

**Cause.** Since [K463](k463-next-run-settings.md), the inherited limit was only a ledger command. A process without a saved control state of its run had no limit from the ledger. An added, replaced or restored key node had the same gap in 0.5.0.

**Fix.** A new key node's `node.toml` has `initial_limits`, which are the limits of its control state until the ledger supplies one. As any limit of the ledger, they raise the node's own quota only with `ledger_may_raise_quota`.

**What remains.** The values are those of the ledger when the node is created ([K578](k578-new-node-lacks-named-operators-changes.md)), or of `cluster.toml` if the ledger cannot be read. A later change applies once the node reaches the ledger.

**Cost.** One table in a key node's file, which earlier releases ignore.

**Test.** `test_new_key_node_applies_the_ledger_limit_before_it_reaches_the_ledger` in `tests/cluster/test_key_usage.py`.
