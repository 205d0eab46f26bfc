# K82: No takeover while a shard's leader could not reach the ledger

A known regression of 0.3.0, reproduced by a model that checked recorded histories: a quarter of a dead member's records were not taken over 45 s after the expiry.

**Cause.** Only the ledger's own followers relayed a poll for events. A shard's leader that reached none of them kept its majority, but learned of no expiry.

**Fix.** After a failed poll, the process sends each poll both directly and through another voter of the shards that it leads, and uses the first reply. It tries the next voter when both fail,
and stops relaying once a direct reply comes first. An unreleased version moved the leadership instead. The relay needs no election, and no test of whether the ledger itself is down.

**Test.** `test_shard_leader_without_a_route_to_the_ledger_reads_events_through_a_voter`.

**Cost.** While the ledger does not answer, a registry has two polls outstanding instead of one. No message changes.
