# K711: one lost node directory makes a stopped cluster unreadable

**Found by** a model testing the operator's commands. Without the aggregator's or one server's directory, `restore --previous-run` refused a stopped cluster. With `--trust-backup-members`, the quota counts started from zero.

**Cause.** `ClusterDirectory.is_stopped` needs every node directory, so the cluster counted as a silent one on other machines.

**Fix.** Restores and next runs use `is_stopped_or_lost`: a node directory is present, none runs a process, and each missing node has a loopback address that refuses connections. A missing directory then counts like an empty one. The majority checks, the rollback check and the warning of [K640](k640-unmounted-nodes-are-not-suspended.md) apply, and after the loss of a key node the new ones wait for an import.

**Cost.** Other commands still use `is_stopped`, and the restore still waits for some calls to time out.

**Test.** `tests/cluster/test_lost_node_directory.py`.
