# K691: `exclusions allow` dropped a saved `--exclusion-quota`

**Found by** a model testing the operator's tools. After `member add --may-exclude --exclusion-quota 5` without a ledger, the advised `exclusions allow DIR` delivered nothing, and `exclusions allow DIR NAME` granted 4,000,000.

**Cause.** Only `up` and `member add` called `deliver_initial_quotas`.

**Fix.** Both forms of `allow` call it before they read or change a quota.

**Test.** `test_allow_delivers_a_saved_quota`.
