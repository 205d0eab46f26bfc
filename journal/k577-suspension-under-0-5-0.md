# K577: release 0.5.0 started a replaced run unsuspended

Found by a model testing the operator's commands.

**Symptom.** A stopped run was restored by this release and started by 0.5.0. It accepted exclusions, which the restored run trained.

**Cause.** The fix of K460 replaced the flag in `exclusion-quotas.toml` with markers, which 0.5.0 ignores.

**Fix.** A finished handover sets the flag too. `exclusions allow` clears it, so that a later `up` does not suspend a resumed run.

**Cost.** Under 0.5.0 the suspension still begins only at the end of `up`. If the run was started without `up` and a named operator resumed it, the next `up` suspends it again.

**Tests.** `test_stopped_run_is_suspended_without_the_markers_that_release_0_5_0_ignores` and `test_resumption_cancels_a_suspension_that_was_not_delivered`.
