# What a training member sends

A member that trains 50 records/s and submits every 30 s sent about eleven requests per task: five renewals, two claims, a poll, a submission and two for the model.
The servers' cost is per request, and [batching](batch-interval.md) needs to know which of them can wait.

## Slack

A claim's slack is a quarter of the time that the trainer's records will last, times the recent share of won tags. The existing estimate of the trainer's rate decays over
10 s, and a task takes its 30 s of records at once, so it read a twentieth of the truth. The new one divides time by records over the last few chunks. It includes the time that the trainer waited, which could feed back: more
slack, more waiting. A request is held for an eighth of the estimate at most, so that converges. Takeovers and the claims before the first finished chunk have no slack.

A renewal has slack only if it is on time. A late or repeated one is urgent.

## Larger claims of unique records

They hold 90 s of training instead of 1,000 tags. The risk is a mirror that joins later and finds them claimed, so a claim takes at most 1/32 of the member's remaining unique records.
My first version applied to every trainer, and one with updates of 20 records then held 169; small updates keep their small claims.

In the crowd a shard has 1,500 unique records of a member, which now take one claim instead of two. A real corpus gets 4,500 per claim. I did not measure this change's CPU time by itself.

## Not built

- **A claim or update that also renews.** The two other requests per task would replace one or two of its five renewals, by calculation. A claim goes to a shard, so the gateway would still send a
  renewal to the ledger. Dropping two of five renewals altogether [saved 0.15 cores](batch-interval.md#a-second-longer-interval), which bounds the gain.
- **One request per task.** The version and its chunk are 270 of 1,400 requests a second, and gateways now answer the chunk from their cache. By their cost per request, merging them would save 0.05 cores.
