# K484: a member in its last task did not learn of replaced machines

**Found by** a model following the operator's runbooks. Once every server had been replaced, the member retried the removed addresses for ever, and the renewal process did so in any task.

**Cause.** Only the poll for record notices carried the topology's version, and it ends with the backlog. The renewal process got the topology once, at its start.

**Fix.** Every lease has the version, and whichever process renews fetches a newer topology. The client also appends each new topology to the file that it shares with the idle renewal process.

**Tests.** `test_member_in_its_last_task_learns_a_new_topology` and `test_the_lease_subprocess_renews_through_a_gateway_that_was_added_after_its_start`.

**Cost.** One field per lease. It needs an upgraded ledger and gateway.
