# How far ahead to claim, and how to wait

**Problem.** Claiming early hoards: other members idle, and more is stranded when the client dies. Claiming late idles the trainer. The same
code must suit 10 and 500,000 records per second, and updates of 1 to 500,000 records. These rules came from reasoning and are pinned by
`tests/client/test_pipeline.py`; except where a figure is given, the alternatives were not built.

| Rule | Without it |
|---|---|
| Refill the hot queue to what the trainer consumed in about 10 s ([why](trainer-idle-time.md)), at least half a claim and at most one update. | A fixed depth either starves a fast trainer or hoards for a slow one. |
| A claim has 1,000 tags, or one update's if that is less. | With updates of 20 records, the first client would take a small corpus whole. |
| That size is divided by the recent share of tags won. | A client with updates of 2 records needs 5,000 round trips to pass 10,000 records that became done. It takes under 40. |
| A task that runs out waits up to 3 s, and only while tagging, registration or a claim is under way. | Not waiting makes small updates; waiting for contested records deadlocks two clients that hold each other's. |
| A claim never times out. After 1 s it only stops counting as supply. | A forgotten grant is held, untrained, for as long as the session lives. |
| After such a stall, every shard is probed with a call that grants nothing, and only those that answer get claims. | Moving on to the next shard costs 1 s per unreachable shard, and after an outage the client holds one claim per shard. |

Duplicates within a client need no table of tags, which would take 800 MB at 50 million records. The shard answers a repeated tag with the
same offset, so one byte per granted offset finds them. A high-water mark is not enough, because answers arrive out of order.

## The window, measured

`benchmarks/client_claim_window.py` at commit 4c48f5f varies the size of a claim and the lookahead in virtual time;
[the table](#the-claim-window-sweep) has the figures.

- **Without a window the trainer idles 58 to 60%.** Each batch waits for a refresh and a claim, two round trips of 80 ms.
- **1,000 tags per claim stays.** Against 100 it sends a seventh to a ninth of the claims, and strands 10 to 23% more. At 4,000 a
  trainer of 100 records/s holds a whole update in advance, 2.4 times as much, and idles more, not less.
- **10 s ahead stays.** It matters only above about 50 records/s, where it exceeds the minimum of half a claim. At 1,000 records/s,
  1 s idles 2.3%, 3 s 0.26% and 10 s 0.09%; 30 s gains nothing. Against 3 s it triples the untrained claims and nearly doubles the
  contested answers. Neither loses work, since untrained claims are taken over, whereas idle time is lost.

The first sweep had a floor of 1% idle in every variant. Its batches took 0.1 s, and `AsyncTask` pauses for 1 ms after a step
longer than that. The batches now take 0.08 s; a trainer whose steps take just over 0.1 s on the event loop does pay that 1%.

## Watching contested records

Each shard has one long poll for all of its contested records. The difficulty is that the set changes while the poll waits.

| Option | Cost |
|---|---|
| Always poll for 1 s | 4,000 clients times 200 shards is up to 800,000 requests per second. |
| Restart the poll at each change | Abandoned polls fill the 256 calls of a connection, and under constant change no poll ever returns. |
| **Poll for 0.5 s after a change, then double up to 8 s. Abandon only polls longer than 0.5 s.** | A new record is watched within 0.5 s. An abandoned poll follows a quiet period of its own length, so few are outstanding. |

A claim ends only when all of its tags are done, so an idle client could wait for a slow holder's whole claim although its own records were
submitted long ago. When an 8 s poll ends empty, an idle client therefore claims its contested records again.

## Queues

An entry is 24 bytes: tag, record index and offset. At 50 million records that is 1.2 GB, so blocks of 128 entries beyond 128 MiB go to
an unlinked file in the state directory. Queues are bytearrays rather than lists of arrays, so a queue's overhead does not depend on how
small its appends were. The 3 KB reads and writes of the spill file run on the event loop. They are never synced; a stalled disk delays
claims, but not the lease.

## The claim window sweep

Six clients are 80 ms from three servers, in virtual time, and one server is cut off for 20 s. Three are mirrors; the others share a third of their
records with them. Updates take 30 s. Each cell is for trainers of 100 / 1,000 records per second, as the mean of three seeds
(`python benchmarks/client_claim_window.py` at commit 4c48f5f). Untrained claims are the mean per client, and are stranded if it dies.

| `claim_tag_count` | `lookahead_seconds` | Trainer idle, % | Untrained claims | Contested answers per 100 records | Claims per 1,000 records |
|---|---|---|---|---|---|
| One batch | None | 60 / 58 | 7 / 74 | 27 / 20 | 323 / 32 |
| 100 | 10 | 0.46 / 0.45 | 1,090 / 8,980 | 53 / 46 | 30 / 28 |
| 300 | 10 | 0.24 / 0.14 | 1,130 / 9,470 | 51 / 48 | 11 / 9.7 |
| **1,000 (default)** | **10 (default)** | 0.05 / 0.09 | 1,340 / 9,840 | 57 / 50 | 4.3 / 3.1 |
| 4,000 | 10 | 0.79 / 0.05 | 3,170 / 10,680 | 72 / 50 | 2.4 / 0.9 |
| 16,384 | 10 | 1.11 / 0.25 | 3,430 / 15,740 | 69 / 65 | 2.1 / 0.5 |
| 1,000 | None | 0.05 / 2.42 | 1,280 / 1,120 | 51 / 30 | 4.2 / 2.8 |
| 1,000 | 1 | 0.05 / 2.33 | 1,280 / 1,200 | 51 / 28 | 4.2 / 2.8 |
| 1,000 | 3 | 0.05 / 0.26 | 1,280 / 3,480 | 51 / 27 | 4.2 / 2.8 |
| 1,000 | 30 | 0.48 / 0.05 | 2,440 / 19,890 | 75 / 66 | 4.8 / 3.3 |
