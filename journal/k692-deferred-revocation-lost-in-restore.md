# K692: a restore lost a deferred revocation

**Found by** a model testing the operator's tools. On one host, `member revoke` returned 0 while two registries were paused. The ledger never got the revocation, and a restore of the serving cluster admitted the member.

**Cause.** The ledger's leader commits the revocations of `node.toml`, but only those from its process's start. A reload made the processes refuse the member and nothing more. A restore without `--previous-run` reads only the ledger.

**Fix.** A reload adds its revocations to the set that the leader commits with its next tick. That needs no `up`, in the foreground or otherwise. It changes what the leader proposes, not how an entry is applied.

**Limit.** A restore that reads the ledger between the end of the outage and that commit still lacks the revocation. Processes of release 0.5.0 commit it only after a restart or `up`.
The leader commits the ids in `node.toml`. Revoking the name's whole generation (`Roster.finish_revocations`) still needs `up` or `--resend`, which the command and `status` say.

**Tests.** `test_running_ledger_commits_a_deferred_revocation`. The strict xfails `test_restore_before_the_leaders_next_tick_has_a_deferred_revocation` and `test_restore_has_a_revocation_that_servers_of_release_0_5_have_deferred` show the limit.
