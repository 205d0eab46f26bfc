# K63: a revoked member got back in

A model testing the operator's tools followed the operator's guide, and found four ways.

| Way | Cause | Fix |
|---|---|---|
| An old `members.toml`, then the next run | Revocations went only from the file to the ledger. | `status`, `member list` and `member revoke` add the ledger's to the file. `init --previous-run` first reads them from the node directories that are present, and from the ledger if it answers. |
| A new node of the next run, on several machines | Only `up` sent them to the ledger, and a new node directory lacked them. The remedy in `status` also revoked a member that had been added again. | The ledger's leader commits those of its `node.toml`, and every new node directory gets them. The remedy is `member revoke --resend`, which takes no name. |
| The previous run's key node | Only gateways were checked for their run, and only by members. | Members, servers and the operator check gateways and key services. `status` also names any process with fewer revocations than the ledger. |
| A restore | A process ignored a control state with an older topology. | That is part of the handling of restores; see the journal of K15. |

A model testing the first version of this fix found that `status` failed on a read-only copy of the directory, and `node add` on another node's read-only directory. Reports now write only where they can, and `node add` only to the new node.

Two ways remained. A revocation of a stopped run was only in the `node.toml` files, which `init --previous-run` now reads. And on several machines, after an old `members.toml` was restored,
nothing that `init` could read had the revocation. Commands now record the file's inode, size and ctime in `members.signature`. No copy or archive restores a ctime, so any other file is unconfirmed
until a command has added the ledger's revocations to it. `init` refuses an unconfirmed file, unless the ledger's nodes are local or `--trust-members-file` is passed. Always requiring the ledger
was rejected: the guide stops the run first, and in the other order a revocation between `init` and the stop would be lost.

**Tests.** `tests/cluster/test_revocations.py` and `test_restored_members.py`.

**Cost.** `init --previous-run` waits 5 s for a stopped run on other machines. `status` may write `members.toml`. A directory that was copied, or written by an earlier release, needs one `status` before its run is stopped.

**The signature was a guess.** A rollback of the operator's whole disk also restores the ctime, and a second copy of the directory does not see the first one's commands. Either has the state of a directory whose
run had no later revocation, so only the ledger can tell. The signature is therefore deleted. On several machines, `init --previous-run` now needs the ledger's answer or the operator's `--trust-members-file`.
The earlier objection does not hold: a revocation after `init` applies only to the directory in which it is made, whether or not the old run has stopped.

After a restore of the servers on several machines, the ledger lacks a later revocation until the operator follows the remedy in `status`.
