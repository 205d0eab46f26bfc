# K63: a revoked member got back in

A model testing the operator's tools followed the operator's guide, and found four ways.

| Way | Cause | Fix |
|---|---|---|
| An old `members.toml`, then the next run | Revocations went only from the file to the ledger. | `status`, `member list` and `member revoke` add the ledger's to the file. `init --previous-run` first reads them from the node directories that are present, and from the ledger if it answers. |
| A new node of the next run, on several machines | Only `up` sent them to the ledger, and a new node directory lacked them. The remedy in `status` also revoked a member that had been added again. | The ledger's leader commits those of its `node.toml`, and every new node directory gets them. The remedy is `member revoke --resend`, which takes no name. |
| The previous run's key node | Only gateways were checked for their run, and only by members. | Members, servers and the operator check gateways and key services. `status` also names any process with fewer revocations than the ledger. |
| A restore | A process ignored a control state with an older topology. | That is part of the handling of restores; see the journal of K15. |

A model testing the first version of this fix found that `status` failed on a read-only copy of the directory, and `node add` on another node's read-only directory. Reports now write only where they can, and `node add` only to the new node.

**Tests.** `tests/cluster/test_revocations.py`.

**Cost.** `init --previous-run` waits 5 s for a stopped run on other machines. `status` may write `members.toml`.

**What remains.** If an old `members.toml` is restored, no command reaches the ledger afterwards, and the node directories are on other machines, nothing that `init --previous-run` can read has the revocation.
After a restore on several machines, the ledger lacks a later revocation until the operator follows the remedy in `status`.
