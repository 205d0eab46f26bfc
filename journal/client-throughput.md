# 500,000 records per second through the public API

**Problem.** The target is 2 us of client CPU per cached record, with batches of 32. Measured with `benchmarks/client_scale.py`: 5 million
records, 6 shards, one core, on a machine with a load average of 20 to 55. Figures are thousands of records per CPU-second. Only the rows of one
table in `docs/performance/client.md` at commit 4c48f5f were alternated; the steps below were measured one after another, so small differences are noise.

**Roofline.** A Python string per record must be made, checked and decoded: about 0.5 us. A claim of 1,000 tags through TLS and asyncio was
estimated at 0.2 us per record, and a batch of 32 at 0.1. So about 1,200 at best, and 700 with one system call per record.

**Built in from the start.** A batch of 32 has a budget of 64 us, about one hop to another thread and back. So a task takes up to 4,096
records from the hot queue at once and reads them in one call, and the synchronous client cuts batches and checks the lease on the
trainer's own thread. The chunk starts at one batch and adapts to the length of the texts, so that huge records do not fill memory.

| Step | Result | |
|---|---|---|
| First version | 259, 298, 253, 302 | The profile showed two `pread` calls per record: its index entry, then its text. |
| The same, without reading texts | 792, 902 | So reading took about 2.3 us of 3.5. |
| uvloop for `Client`'s thread, without reading texts | 1,061, 991 | About 0.2 us. With reads: 290, 323. |
| Merge reads that are at most 2 KB apart | 537, 506, 545 | The largest gain. |
| Gather the index entries with NumPy instead of slicing | 558, 618 | |
| Claims of 4,000 tags (not kept) | 841, 498, 568 against 662, 750, 547 | No gain beyond the noise. |
| Merge reads up to 8 KB apart (not kept) | 96 shards: 312, 336, 333 against 360, 336, 326 | And 50 MiB more memory. |

**Why merging works.** The tag cache's reads had been tuned for uniformly random indexes, where nothing merges. But a shard's queue is in source order, so
a chunk's records are ascending and about `shard_count` apart. In isolation, us per record for the entry plus the text, best of 15:

| Shards | Unmerged | 2 KB gap | 8 KB gap |
|---|---|---|---|
| 6 | 1.12 + 1.01 | 0.04 + 0.21 | 0.03 + 0.18 |
| 24 | 1.04 + 1.03 | 0.18 + 0.63 | 0.08 + 0.38 |
| 96 | 1.05 + 1.04 | 0.75 + 1.09 | 0.33 + 0.73 |

That table predicted a gain of 0.8 us from the 8 KB gap at 96 shards, and the whole client showed none. The probable cause is page faults on
buffers of tens of megabytes, which a best-of-15 loop hides. That was not confirmed, and the load was higher during those runs.

**Still short.** With 96 shards the client reached about 340. Drawing an update from all shards would restore the locality, but the servers'
cost per update grows with its shards. Carrying the 32-byte index entry in the queues would save one call, for an estimated 450, and more than
double the spill file. Neither was built: 340,000 records per second is far above any real trainer.

**Start-up.** Importing `ml_dtypes` 0.7.0 took 0.57 s of the client's 1.0 s of imports, against 7 ms for 0.5.3. The rows of the
first table, up to the NumPy gather, include that cost.

## Many shards

A second attempt. Without reading texts, 6 and 96 shards cost the same (1,091 and 982 against 1,042 and 945), so the whole gap is reads.
Spans are now merged across gaps of up to 32 KB, but end at 256 KB boundaries and are consumed one at a time, so the buffer is reused
instead of being faulted in. A cost estimate chooses between spans and separate reads. Reads alone at 96 shards, us per record:

| | Index entry | Text |
|---|---|---|
| Before; bounded spans (quiet host, equal lengths, no slicing) | 0.44; 0.16 | 0.67; 0.34 |
| Before; bounded spans (busy host, real slicing) | 0.95; 0.45 | 1.09; 0.98 |

So the entry's cost halves, and the text gains nothing: at 7 KB between records, copying costs as much as a call. One call per
text is the floor in Python. Decoding a chunk's JSON with one `decode_lines` call was slower (0.21 us against 0.13).

The host's speed varied by a factor of three between runs, so the whole client was measured in two ways, against the code before:

| | 96 shards | 6 shards |
|---|---|---|
| Without shuffling; three clients sharing one core at once, two runs | +17%, +19% | +5%, +18% |
| Without shuffling; mean of four or five alternating runs | +9% | -2% |
| With [shuffling](client-shuffle.md); sharing one core | +2%, +4% | -6%, +2% |
| With shuffling; alternating | -8% | -20% |

The rows without shuffling also include the smaller queue blocks and a shortcut in choosing the next shard, which were not timed alone.
Shuffling takes back more than the reads gained. Its cause was not found: a profile showed it spread over decoding and reading,
which suggests cache misses. It stays on, because the order affects every real trainer and these rates affect none.
**The target is still missed with 96 shards.**

## Checking the tests

Ten deliberate bugs were put into the client, one at a time. The tests caught seven. The survivors were: no probing after a stall, a deadline
counted from the answer instead of the request, and a hung trainer that wins its records back. Each now has a test that fails without the rule.
