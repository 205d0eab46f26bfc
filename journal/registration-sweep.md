# The first day: sweeping the index for many registrations at once

**Problem.** 80 billion tags in two hours are 1.23 million a second on each of nine servers. A third of them are in the registrants index, whose leaders' buckets reach 54 GB per server.
At 0.39 reads per tag that is 480,000 random reads a second, and the test disks do 60,000 to 146,000.

[index-beyond-memory.md](index-beyond-memory.md#merged-reads-lose) rejected merged reads because one join's queue is too shallow. The first day's is not: 4,000 members keep 8 requests of 16,384 tags in flight,
which is one tag per 153 index entries, or a hit per 2.4 kB. They only waited in the wrong queue, as requests for credit.

## Options

| Option | Why not, or why |
|---|---|
| Upload whole corpora, sort and join them offline | A new protocol and a durable queue, which 0.4.0 members could not use. Not built. |
| Answer SHARED from the filter alone | No reads, but a member could not tell its own registration from another's, and the first registrant would get no hint. Not built. |
| Grant credits shard by shard, and cache that shard | 1.9 GB of page cache per process, where the waiting tags take 128 MB. Not built. |
| A full scan above a threshold of waiting tags | Two read paths, and a threshold that depends on the disk. Not built. |
| **Sort the waiting tags by key, and join reads that are within 16 KiB** | Chosen. A sparse batch costs its random reads, and a dense one is a scan. No message or file changes. |

Separate lookups remain for urgent requests, those of up to 4,096 tags, and those with under 256 uncached tags. So neither design moved to experiments/.

## Design

- A waiting request leaves the flow control's queues (`CreditPool.suspend_request`), so that others arrive behind it. Beyond 1/32 of the memory budget it keeps its credit, which stops further large requests.
  Small and urgent ones then get theirs from a reserve. After the sweep a request queues again, because hundreds would otherwise be proposed in one iteration of the event loop.
- A process sweeps one index of each kind at a time, with 1 MiB in flight. A slower disk therefore makes larger batches.
- A lookup records the newest flush that it covers, and later searches only runs with newer entries. Before, any merge that ended during a lookup made it search the merge's whole output again.
- The client may send one urgent request beyond its limit of 8. Without that, a simulated trainer ran out of records while its other requests waited.

## Measurements

`benchmarks/first_day.py`: 805 million entries in 12 shards, 40 joiners, direct reads. That is 1% of the target at the day's end. Three servers and all clients shared three cores, on a host with a load
average of 40 to 80 whose disk was shared. Reads count the large ones too. The first two columns were alternated, and ran with `--probe-members 7 --quiet-seconds 8 --join-seconds 20`.

| | Separate lookups (`--no-sweeps`) | Sweeps | Sweeps, 41 probing members, 40 s |
|---|---|---|---|
| Reads per tag | 0.345, 0.336, 0.335 | 0.013, 0.011, 0.016 | 0.032, 0.035, 0.053 |
| Bytes read per tag | 1,500-1,550 | 990-1,090 | 1,170-1,340 |
| Thousand tags/s | 126, 197, 228 | 671, 650, 269 | 385, 320, 326 |
| Server CPU-s per million | 11.7, 8.6, 8.1 | 2.3, 2.3, 3.8 | 3.1, 4.2, 3.8 |
| A join of 30,000 records meanwhile, s | 44, 25, 23 | 0.38, 0.45, 0.47 | 2.6, 3.9, 6.1 |
| Its first batch, s | 2.2, 0.4, 0.6 | 0.2, 0.3, 0.4 | 0.2, 0.3, 0.2 |
| Claim p99 before, ms | 36, 28, 32 | 23, 49, 431 | 18, 101, 21 |
| Claim p99 during the join, ms | 216, 171, 304 | 208, 152, 469 | 49, 91, 51 |
| Growth of the largest process, MiB | 202-321 | 315-387 | 281-358 |

Other load disturbed the runs whose p99 was 431 and 101 ms before the join. `--no-sweeps` makes the requests urgent. With slack, and sweeps disabled in the server instead, one run gave 177,000 tags/s and 0.343 reads.

**The goal for reads is met, except in one throttled run. That of at most twice the claim p99 is not.** The scheduler protects other members only while they are at least a third of the active ones, as in the last column.
There it halved the join's rate, and p99 rose 2.4 and 2.7 times. The small join then takes its fair share of that rate. Where joiners are the majority, p99 rose 3 and 9 times, against 6 to 9 with separate lookups.
The three cores were heavily loaded, where the plan has 16 for twice this rate. How much of the delay is the disk's was not measured.

A production client of release 0.4.0 registered 500,000 preloaded tags during such a join, at cluster version 4, in 36 s without a repeated request. It logged that the service was busy.

## What failed

The first rule started a sweep after 4 s, or when no lookup had arrived for 2 ms per joining member; the second waited 10 s or 4 ms per member. When the scheduler throttled the join, arrivals became rarer than that. Batches shrank, reads rose
to 0.16 per tag, and the busier disk kept the scheduler throttling. The wait is now 30 ms per member, up to 3 s, and 30 s in all. A lone joiner never waits, and a batch that is dense already starts at once.

## Not covered

- The runs are too short for large merges, which share the disk. By calculation the logs, flushes and merges write about 160 B per tag, or 200 MB/s per server.
- The done index, 0.9% of the entries, was probably in the page cache. Sweeps of it, and sweeps through the page cache, ran only in tests.
- The gain needs a crowd. With 400 members joining 80 billion tags, hits are 24 kB apart, and most reads stay separate.

## A sweep waited for members that never came

One run of three large joins against an index on disk, beside 200 small members and with a server killed meanwhile, registered 0.14 to 0.19 million tags/s and stalled once for 14 s. A repetition with 90 million tags on disk instead of 150 took 45 s, without a stall.

The wait of 30 ms per member counted every member with bulk work in the process. But requests of up to 4,096 tags never join a sweep. So beside 100 small members, each large request waited the full 3 s, once per index, and each further large one that arrived restarted those 3 s.
With three joiners that allows up to 18 s without an answer. In the simulator, with 200 such members, a join of 40,000 tags took 25.5 s. Whether this was the stall of that run cannot be shown, since it left no trace.
The wait now counts only the members that have sent that shard a large request in the last 2 minutes, and the same join takes under 3 s. In a crowd of large joiners nothing changes.
On three cores, three joins of 3 million tags beside 200 arriving members, against 30 million tags on disk, took about 28 s before and 15 s after, in one run each.

The original load then ran once on an otherwise idle machine. It registered 26.2 of its 27 million tags in 66 s: none for the first 7 s, which was not traced, and then 0.25 to 0.5 million per second through the kill and the restart.
The disk served 6.2 million reads for everything together, and does 162,000 per second. So the join took 1.7 times its reads' 38 s. The fast trainers waited up to 5 s.
