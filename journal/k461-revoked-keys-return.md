# K461: revoked operators and keys were admitted again

Found by a model testing access control.

**Symptom.** After disk images were restored on several machines, `status` was healthy while a revoked operator and a reissued key worked. `init --previous-run` advised `--trust-members-file` although a named operator had revoked a member.

**Cause.** `status` compared only member numbers with the ledger. The refusal of `init` omitted the changes that bypass members.toml.

**Fix.** `status` compares every revocation id, and names `member revoke --resend`. The refusal names each source of a revocation. No other fix was tried, and no cost was measured.

**Tests.** `test_status_reports_a_revoked_operator_that_the_ledger_lacks` and `test_a_previous_run_without_its_ledger_data_is_not_trusted`.
