# K731: the next run reset `bodega model limit`

**Found by** a model testing the operator's tools. After `init --previous-run` with the same model, `--max-rms 0.01 --max-ratio 5` were 1,000 and 30 again, without a notice.

**Cause.** Only the ledger held these limits, and `init` did not read them.

**Fix.** `init` reads them from the ledger or its stopped replicas, and the new ledger starts with them. The defaults are constants, so a different value is the operator's.
The ratio always carries over. The two RMS limits are absolute, so a model with other tensors gets the defaults, with a warning. `init` also warns if it cannot read the ledger.

**Cost.** One more request to the old ledger, which takes 5 s if that does not answer, and the optional `plan.norm_limits` in cluster.toml.

**Test.** `test_rms_limits_last_while_the_tensors_are_equal`.
