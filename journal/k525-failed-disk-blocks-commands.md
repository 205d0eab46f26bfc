# K525: one server's failed disk blocked the operator's commands

**Found by** a model testing the operator's tools on one host. With one `data/` that gave `EIO`, the cluster served, but `backup`, `member revoke` and `node remove` of that server failed.
0.5.0 had this on Python 3.11; K403's fix extended it to newer versions and to `EACCES`.

**Cause.** Each command looks for an audit's copy in every node's `data/`, and the error ended it.

**Fix.** That search, and the check before a first start, skip an unreadable node. A stopped ledger's unreadable replica counts as missing, so it never adds to a majority.

**Test.** `tests/cluster/test_unreadable_node.py`.
