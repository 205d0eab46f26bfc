# What the registry costs in the main job

**Problem.** From raw text with production clients, the registry cost 9 CPU-s per million records, eight times its benchmark figure. The benchmark sends
full claims and does not register.

## Finding the cause

With the `shared-key` scheme it cost 5.4, so the cost depended on the speed of tagging. `benchmarks/registry_cost.py` reproduces that with pre-tagged records
that arrive at 60,000 a second per member, in windows of 4,096: 6.0 CPU-s and 2,000 claims per million records. A trainer that is faster than its tagging is always
short of records, so the client registered each window at once, in one request per shard, and claimed the unique and the shared part of each answer separately.
A request is a round of replication, 1 to 2 ms over three replicas whatever it carries. The index kernels were under 5% of the profile.

**My first guess was wrong.** I made claims grow with the trainer's rate. That cut them from 3,380 to 988 in a job of 3 million records and changed the cost from
5.38 to 5.44. A fifth of that short run was the kernel clearing fresh pages (2 µs each, and up to 12 µs when the host had not backed them), which varied more than the gain.
With paced tagging it changed nothing either: a claim cannot be larger than what was just registered. The registrations had to grow first.

## Each change by itself

8 members, 6 million records, two runs each on a machine with a load average of 30 to 40. Each row undoes one change and keeps the others.

| | Claims per million | Registry CPU-s per million | Client |
|---|---|---|---|
| All changes | 245 | 2.36, 2.03 | 1.50, 1.58 |
| Without the token bucket for registrations | 2,040 | 6.94, 8.57 | 2.83, 2.82 |
| Without claims that grow | 940 | 2.84, 2.89 | 1.82, 1.80 |
| Without events that share a round | 213 | 2.79, 2.60 | 1.52, 1.48 |
| With the claim table's growth in one step | 243 | 2.25, 2.08 | 1.64, 1.42 |

- **Registrations.** While tags are still coming, a request that is not full needs a token: two a second, after two per shard at the start. Since the fullest
  shard goes first, a request then carries half a second of tagging whatever the shard count. A fixed minimum size would have delayed the first step, and
  a timer per shard would have made the size depend on the shard count. The table was measured with four tokens a second. The whole job then cost the registry 3.63 on an idle
  machine without IFMA, where members tag only 20,000 records/s. At that rate two tokens gave 2.18 against 2.86, with the same throughput.
- **Claims** grow to 2.5 s of the trainer's work, at most 16,000 tags. Below 400 records/s nothing changes.
- **Events.** A batch of ledger events waits up to 0.5 s for the shard's next claim or registration, unless it frees tags, a request waits for it, or the shard has been
  idle for 2 s. It needs no change of protocol, because the feed is simply not read meanwhile. Waiting longer would need a second cursor, so that expiries
  are still seen. The price is 15% more claims, since tags stay contested a little longer.
- **The claim table** used to grow 64-fold after 57,000 tags, to about 90 MB of touched pages per shard. Growing fourfold saves a fifth of the page faults and no measurable
  CPU time here. It stays for the memory of many small shards.
- **No second registration** before a claim (journal/client-unique-first.md). Fast trainers sent it for 4.5% of their records, slow ones for all unique records.
- The default counts of shards and processes stay. With requests this large, the number of rounds no longer depends on them. I did not measure other counts.

From raw text, with 12 million records and default settings, the registry now costs 1.87 and 2.13 CPU-s per million (two runs, load average 25), ledger included.

## The crowd

1,000 members at 50 records/s on 35 shards, both variants at the same time: the registry used 1.37 cores without shared rounds and 1.13 with them, for 59 claims a second.
Only about 0.33 of those cores hold the GIL; the rest is the kernel, for wake-ups, sockets and syncs. With 139 shards the benchmark's members have 288 records per shard, so no
claim can be larger and an update touches seven shards: 950 claims a second instead of 240. A member with 2 million records does not have that problem.

The profile also showed the scrubber: it read 131,072 entries per index every 10 s however small the index, which for 834 indexes is about 0.2 cores by calculation. A pass
now lasts at least 100 steps.

## A bug that the change exposed

Four mirrors of 900 records finished with 100 to 410 each. A run of lost claims lowered the expected share of wins, so the client put up to 16 claims in flight, which then
all won. I first blamed the larger claims, and then the task's read-ahead; undoing either changed nothing. Claims in flight now count as at least half won: 150 to 350 each.
