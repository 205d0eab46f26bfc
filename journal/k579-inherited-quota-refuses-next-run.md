# K579: an inherited member quota refused the next run

**Found by** a model testing the operator's tools. With a `member_quota_bytes` in `cluster.toml`, `init --previous-run` for a larger model exited with 2.

**Cause.** The check of a given quota ran on the merged settings.

**Fix.** Only a given quota is refused. One from `cluster.toml` is dropped with a warning, by the code that drops a node's.

**Test.** `test_next_run_drops_an_insufficient_member_quota_of_cluster_toml`.

`restore --machines` did not check a given quota at all, and now refuses it as `init` does (`test_restore_refuses_a_member_quota_that_holds_no_two_updates`).
