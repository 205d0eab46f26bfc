# K461: revoked operators and keys were admitted again

Found by a model testing access control.

**Symptom.** After disk images were restored on several machines, `status` was healthy while a revoked operator and a reissued key worked. `init --previous-run` advised `--trust-members-file` although a named operator had revoked a member.

**Cause.** `status` compared only member numbers with the ledger. The refusal of `init` omitted the changes that bypass members.toml.

**Fix.** `status` compares every revocation id, and names `member revoke --resend`. The refusal names each source of a revocation. No cost was measured. `force-recovery` and `up` deliver the directory's revocations themselves.

**What remains, and why.** If every server returns to an image and reboots, it needs neither command. The servers then have the same files and get the same messages as after a power loss at the time of the image, in a run without the revocation.
In that run they must resume and admit the key, so they admit it here too: this is [K3](k3-old-disks-form-second-cluster.md) for revocations. Waiting for the directory after each reboot would end that, but the directory is meant to be offline,
and a power loss would then need an operator. The guide's restore now has `member revoke --resend` as a step. `test_revocation_outlasts_a_rollback_of_several_machines` is the expected failure.

**Tests.** `test_status_reports_a_revoked_operator_that_the_ledger_lacks` and `test_a_previous_run_without_its_ledger_data_is_not_trusted`.
