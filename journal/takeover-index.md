# An index of the queue by fingerprint

**Problem.** A shard lists the fingerprints of freed tags, and the client searched all of its queued records for them ([K83](k83-late-takeover.md)). `benchmarks/large_takeover.py` reproduced the miss on 0.4.0:
with 50 million records and a trainer that runs Python code, 5,000 freed records waited about 40 s.

| Option | Why not, or why |
|---|---|
| Keep each queue sorted by tag | Every record then costs the trainer two random reads ([client-shuffle.md](client-shuffle.md)). |
| A hash table in memory | At least 300 MB more, and a cache miss per record on the ordinary path. |
| Let the shard wake the right client | It would have to store every holder of every tag. |
| **Sorted runs of (hash, position) in a file; entries never move** | Chosen, and the only one built. |

A block of 128 entries has a mask of those that are still queued. A pop or a takeover clears bits, so the index is never updated, and a stale key costs one test of a bit. A run has 4 million keys and is sorted and written once.
A search is two binary searches per freed tag and run. Merging would save little on 12 runs, and would rewrite 400 MB. Sharing hints use the same index.

## Results

Three alternating runs, with client and one server on three cores of a busy host, 3 shards and computed tags. Short tests shared the cores during parts of the second pair and of the third old run.

| 50 million records | 0.4.0 | With the index |
|---|---|---|
| Takeover, s | 8.5, 9.2, 8.6 | 0.5, 0.5, 0.6 |
| Beside a Python trainer, s | 41, 45, 40 | 2.2, 2.7, 1.9 |
| The same after an overflow on all 3 shards, s | Over 60 each | 18, 27, 23 |
| From a restart, s | 24, 25, 16 | 17, 10, 11 |
| Records wrongly counted as taken over | 27, 24, 23 | 0, 0, 0 |
| Registration, s | 40, 45, 39 | 46, 39, 37 |
| Million records trained per second, without reading texts | 1.22, 1.18, 1.14 | 0.91, 1.21, 1.31 |
| Peak memory, MiB | 528, 513, 527 | 773, 825, 783 |

The rate of one build varied by 20% between runs. Against the parent commit, at 10 million records, it was 1.33, 1.34 and 1.16 before, and 1.46, 1.46 and 1.16 after.
The peak is that of the scan after an overflow; in one traced run it was 484 MiB before. The benchmark has no tag cache, whose memory and loading time come on top.

## The overflow filter stays

The index cannot answer a Bloom filter, so after an overflow the client still reads that shard's queue, now once instead of twice. That takes over 2 million freed tags, so it reads at most 25 entries per freed tag.
Sending the overflowed fingerprints instead would take 4 bytes each for every member, against the filter's fixed 4 MiB. So new clients need the filter too.

| Step, one run each, beside the trainer | Takeover, s | Peak, MiB |
|---|---|---|
| Blocks copied one by one, a million entries per step | 47 | 878, with the restart |
| One NumPy gather of the tags, 4 million per step | 26 | 929 |
| The gather limited to 128 MiB of the file at a time; the first shard's scan overlaps the other downloads | 22 | 745 |

Each NumPy call waits 15 to 26 ms for this trainer's GIL, so the number of calls matters more than their size. I expected the scan to dominate still, but a trace showed 10 s for it and 15 s for downloading three filters over loopback.
That fits one wait for the GIL per TLS record of 16 KiB, which I did not confirm. So each overflowed shard costs about 5 s beside such a trainer, and five at once would miss the 30 s.
A filter sized to its content, or receiving in another process, might remove that. Neither was built.
