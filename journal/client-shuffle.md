# Shuffling without losing the locality of reads

**Problem.** The design assumed that grouping pseudorandom tags by shard shuffles the corpus. It only samples it: a shard's queue kept
the source's order, so with 6 shards a batch of 32 came from about 192 consecutive records, and a sorted source was trained sorted.

| Option | |
|---|---|
| Sort each shard's queue by tag | Uniform, but it waits for all tags, and every record costs two random reads. Not built. |
| Shuffle only within a claim | A batch still comes from one region, and the regions come in order. |
| **Shuffle the queue's blocks, then sort each claim by tag** | Chosen. |

Each new block of 128 entries swaps with a random one, so the queue is a uniform permutation of its blocks at all times, spilled or not. A
claim of 1,000 then interleaves about eight regions. Sorting before the claim, not after, keeps an update's offsets contiguous. A chunk is read in
source order, so its reads still merge, and only the finished texts are reordered. The first version sorted inside each of the two
reads instead, and cost 17 to 23% of the throughput; [client-throughput.md](client-throughput.md#many-shards) has the cost of this one.

The order is not uniform: the first claims come from what has been tagged so far, unique records come first, and an update of under 128
records lies in one or two regions. The effect on a model's loss was not measured.

## Measured cost

Thousands of records per CPU-second with 5 million cached records and `--nodes 1`, in alternating runs. The host was busy.

| | 6 shards | 96 shards |
|---|---|---|
| Before shuffling existed | 397, 390, 404, 420 | 249, 203, 297, 233, 296 |
| `--settings '{"shuffle": false}'` | 367, 362, 345, 500 | 267, 240, 309, 301 |
| Default | 345, 293, 315, 335 | 221, 208, 280, 253, 212 |

On that host, 50 million records with no cache, 96 shards and shuffling took 394 s, with the first step after 1.1 s and a peak of 361 MiB.
