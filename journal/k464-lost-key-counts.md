# K464: a key node with an empty `data/` counted from zero

**Found by** a model testing the removal of nodes. After the loss of `data/`, one member tagged 1,800 records with a quota of 1,000.

**Cause.** A missing quota file meant that nobody had tagged yet.

**Fix.** With its first count, a key process writes `PROCESS.has-usage` beside `node.toml`. If that file exists without the counts, the process refuses to start, and no next run imports from it. The error names the ways on. A node that has evaluated nothing starts as before.

A removed key node's certificate needs no refusal of its own. Its role may only read the topology and the control state, as every removed node may, and ask for credits. The ledger refuses its renewal.

**What remains.** An old image of the whole node directory has old counts, and nothing on the node shows that.

**Tests.** `test_key_node_that_has_lost_its_counts_refuses_to_start` in `tests/cluster/test_key_usage.py`.

**Cost.** One synced write per start.
