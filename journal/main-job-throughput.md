# Where a member's wall time goes in the main job

**Problem.** Sixteen members trained 12 million records at 570,000 to 645,000 a second, and used half of 32 cores. The goal is a million.
**It is missed: about 900,000.**

A timeline of one member, in a run of 18.6 s, showed four phases:

| Phase | Seconds | Cores in use | Limit |
|---|---|---|---|
| Start, up to the first task | 1.9 | | Imports (0.5 s), opening (0.8 s), the first tags and claims |
| Tagging, with a quarter of the updates | 9.7 | 87% | CPU |
| The other updates | 5.8 | 39% | 55 ms per update, one after another |
| Contested records, and exit | 1.1 | | Ledger events wait up to 0.5 s for a round of the shard |

The machine was shared, and the same code took from 13.8 to 21.4 s depending on other load. So only the first change has a wall time of its own.

## Each change

| Change | Gain | |
|---|---|---|
| The store's delay between batches is 1 ms per overlapping upload, at most 30 ms, instead of always 30 ms | 18.6 s to 16.3 s, one run each; a profiler sampled two members of the first. An update after tagging takes 39 ms instead of 55. The stores cost 0.41 CPU-s per million instead of 0.27. | Kept. Members that wait for each verdict cannot fill a long delay. By calculation, a store with over 1,000 uploads a second still reaches 30 ms; that was not measured. |
| Freeing one block of 8 MiB at the start, which raises glibc's mmap and trim thresholds | A member has 47,000 page faults instead of 135,000, and 1.9 s of system time instead of 2.4: 0.6 CPU-s per million. Its peak memory grows by 20 MB. | Kept. The `MALLOC_*` variables gave the same, but a library cannot set them. |
| Reading the next task's first chunk during `submit` | None: 14.3 and 13.8 s with it, 13.8 and 13.3 s without. | Removed; it is commit bd24fb4. Reading took 1.5 s less and submitting 1.7 s more, probably because both need the GIL. |
| A GIL switch interval of 1 ms; two tagging threads instead of eight; replacing a stale watch after 0.1 s instead of 0.5 | Unknown: the load average was 80. The last did not shorten the final phase. | Not kept. |

**A wrong guess:** that a member is idle while it waits for a verdict. During tagging, its scan holds the GIL, and each hop between threads waits for it.

## What is left

On a nearly idle machine, the job without the early read took 13.3 s: 901,000 records/s, with 16.5 CPU-s per million on the clients and 6.7 on the servers.
With it, 908,000, 17.1 and 6.9. A CPU-second buys more on an idle machine, so the fall from 20.1 and 8.1 is mostly not due to these changes.
With other jobs filling the machine (load average 42 and 50), the final code gave 375,000 and 379,000 records/s, 18.9 and 19.6 on the clients, and 9.03 and 8.92 on the servers.

Those CPU times alone fill 32 cores for 8.7 of the 12 s that the goal allows. The start and the final phase take about 2.5 s with little useful work.
Two things remain to try: loading the tagging kernel while the session opens, and an idle client asking the shards to save at once.
