# The index beyond memory: fewer questions first

**Problem.** Once the index outgrows memory a lookup that hits is a disk read, and the production client asked far more than the benchmark: it registered a record, registered
it again before its claim (a hit, so a read for every unique record), claimed it, and did all of that again at each restart. With 10% churn an hour the restarts alone are 2.2 million
lookups a second. The second registration is gone (journal/client-unique-first.md). All figures are from a shared machine unless stated.

## Stored record states

| Option | Cost at 50 million records | |
|---|---|---|
| A set of done tags | 800 MB, and a lookup per tag | No |
| Two bits per record, in blocks whose bounds depend on the tags | 12.5 MB. It survives insertions, but a popular tag that is a bound makes many tiny blocks with one key. | No |
| **Two bits per record, in blocks of 8,192 with a digest of their tags** | 12.5 MB. An insertion invalidates all later blocks, which costs what every restart used to cost. | Chosen |

The digest makes the tags their own identity, so no change of file, option or normalization needs a rule. The file is valid while the ledger's history contains its marks, which
also catches a restore that nobody declared; a counter that `force-recovery` raises would not. A local duplicate counts as skipped as soon as its original is won, but is stored as done only once
that offset is accepted. Storing it earlier would lose the record if the client died and the original was then deleted from the source.

A member with 50 million records, a third of them done, asked about 1,000 tags when it rejoined: its first claim. Its first batch came after 0.12 s, and all states were loaded after 5.7 s.
That member was pre-tagged. From a file of 10 million records that were all done, the client finished in 1.0 s. With a second file added, its first batch came after 10 to 12 s, because the tag
cache parses every file again when the list of files changes, and the only work was at the end.

## Claims that do not wait for the disk

A batch of claims used to wait for all of its reads, and the next batch for that one. Filter errors made that the rule: a few percent of 1,000 new tags. Now a batch only probes. A tag
whose bucket is not cached is answered "deferred" if the claim allows it, and the client queues it with its shared records. Any other claim that needs the disk leaves the batch, reads, and
joins a later batch with its values, which hold until the next flush. So the server keeps no state for a deferred tag, and the session and the claims are checked in the usual place.
Registrations get only half of the read slots, so a takeover does not queue behind them.

On an idle machine, p99 of 1,200 claims was 14.3, 13.6 and 16.4 ms on an empty shard, and 14.4, 17.0 and 16.0 with 1 billion tags on disk. I did not run the old code on this benchmark.

## Reads per record

| 450 million preloaded tags, 4 million records | Buckets | Uncached ones | Pages, by the kernel | Device reads |
|---|---|---|---|---|
| Zipf, 23% duplicates | 0.28 | 0.26 | 0.18 | 0.11 |
| Uniform, 25% | 0.31 | 0.28 | 0.31 | 0.16 |
| No duplicates | 0.07 | 0.07 | 0.11 | 0.07 |

Device reads flatter: the job's own runs are small, so the block layer merges neighbours. The first column is the bound for a large index. Zipf has fewer pages than buckets because a request reads a
repeated bucket once. Each further large run adds 1.3% of errors to each of a record's three lookups, so a shard with seven would have added 0.23. Large runs therefore merge in pairs now, which rewrites
a tag up to twice more by 540 million tags. That trade is by calculation only. At 1.2 billion tags per shard, with up to four large runs, the goal of 0.35 will be missed part of the time.

## Merged reads lose

`experiments/index_merged_reads.py` serves pending hits in position order and joins those within 16 KiB.

| Index bytes per pending hit | Plain, hits/s | Merged | CPU µs per hit, plain and merged |
|---|---|---|---|
| 2 kB | 115,000 | 962,000 | 8.6, 0.4 |
| 8 kB | 110,000 | 286,000 | 10.7, 1.5 |
| 16 kB | 103,000 | 182,000 | 11.7, 4.1 |
| 78 kB | 98,000 | 119,000 | 10.9, 8.8 |
| 512 kB | 90,000 | 97,000 | 12.8, 12.6 |

The method works, but the queue is never deep enough. A whole join of 50 million against 80 billion tags is one hit per 78 kB, and what the gateways let through at once is nearer 512 kB. Reaching 16 kB
would hold five whole joins, 4 GB of tags, in the leaders for minutes. Reads are sorted and deduplicated within a request, and no more.
Thousands of simultaneous joins do queue enough: see [registration-sweep.md](registration-sweep.md).

## Joins still disturb bystanders

A join saturates the one disk that all three replicas' logs share. Bystanders' p99 rose from 21 to 38 ms in a join of 6 million, and from 20 to 83 ms in one that registered 41 of its 50 million in 240 s while
others also used the disk. A storm that offered 367,000 tags/s, a sixth of 2.2 million, got 190,000 to 214,000, at 2 to 4.4 times the quiet p99. A queue depth of 16 instead of 512 for registrations
gave 41 and 68 ms against 53 and 43, which is noise, and a slower join, so I dropped it. Twelve streams saturate the disk at any useful depth. Pacing registrations by the log's sync latency is untried.

## One hash table

The memtable had a table of its own, with control bytes and 33 to 67 bytes per tag. The claim table's append-only one serves it too: a conflict of holders is a lookup and a newer row. That removed
about 200 lines and a background task. I did not time it by itself.

## No warm claim table

Loading 1.1 million rows, about a shard's usual open and unflushed tags, took 0.28 to 0.41 s with the holders' table, and 3 million 0.19 to 0.96 s. A warm copy would save that from an election of over a second, at
the price of doing every insertion twice, and at full size the filters take ten times longer to load anyway. It was not built.
