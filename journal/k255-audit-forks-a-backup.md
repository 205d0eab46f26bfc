# K255: the audit of a backup forked it

A model testing the operator's tools audited a cold copy, trained on, and restored one server from the copy. Every group reported `has two histories`, and that server never rejoined.

**Cause.** The audit ran the registries on the backup's own files, where they elected leaders and committed branch markers.

**Fix.** The audit copies each registry's and store's data and control state to `data/.audit-ID/` of its node, and runs them there. The stores are included because they delete the blobs that the ledger releases.
The id is random because high-water marks are keyed by path. A topology that the audit learns stays in memory. Pid files, logs and locks remain those of the directory, so `down` and the fixes of K4 and K106 work as before.
The processes exit at the EOF of a pipe from the audit, and hold the start lock until then, so after SIGKILL `up` cannot mix them with processes on the stored data. The next `up` or `audit` deletes a copy that is left.

**Tests.** `tests/cluster/test_audit_copy.py`.

**Cost.** The time of the copy, and free space for it plus 256 MiB; otherwise the audit refuses. The audit of a stopped cluster no longer repairs what it finds. A backup that was started, or audited by 0.3.0 or earlier, is still a fork.

**Two regressions.** A model testing the fix ran `node remove` during an audit. It moved the data within the temporary copy and archived the real directories, so the cluster had no ledger afterwards.
`node add`, `node remove` and the operator's `model` commands are now refused meanwhile, and no command saves a topology from the copy (`test_other_commands_keep_no_change_of_the_temporary_copy`). And a data directory that was a dangling link was copied as empty (`test_dangling_data_symlink_is_a_finding`).
Another tester's `member revoke` reached only the copy's ledger. It now goes to the nodes' configuration, as in any stopped cluster.

`force-recovery` and `node replace` were not refused either, which the same test now covers.
