# K690: a quota change silently resumed a replaced run

**Found by** a model testing the operator's tools. After a restore, `exclusions allow OLD_DIR bob --quota 0` printed only the quota. The old run then confirmed exclusions that the restored run trained.

**Cause.** The ledger ends a suspension with every quota that is not initial, and the command did not check for one.

**Fix.** In a suspended run, the command refuses `--quota`, and a NAME without a positive quota, before it changes anything. The ledger's leader refuses the same before it proposes, which covers a command of release 0.5.0 and one that races a restore. What the ledger computes is unchanged.
`allow DIR NAME` for a permitted member changes no quota, and is how release 0.5.0 ends a suspension. It still does, and now says so.

**Tests.** `test_quota_change_does_not_resume_a_replaced_run` and `test_quota_change_by_release_0_5_does_not_resume_a_replaced_run`.

**Cost.** A model testing the leader's check found that 0.5.0's commands cannot resume a run in which no member has a positive quota, and that its `member add --may-exclude` with an operator's file fails in a suspended run. A quota that such a command has saved before its refusal is delivered later.
The upgrade begins with the operator's commands, which avoids all three.
