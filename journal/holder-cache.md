# Reading the holders of claimed tags before they expire

**Problem.** A leader [read the holders of freed tags after the expiry](notices-to-holders.md#when-they-are-read). For a large outage that is a scan of its index. At 80 billion tags a server leads 80 GB of buckets, which takes 27 s at 3 GB/s, and up to twice that
for a tag that is freed just after a scan has begun. P4 allows 30 s in all. The claim rate does not grow with the index, so the reads belong to the grants.

## Options

The figures are calculated for a server with 80 GB of buckets and 40 million open claims, which grants 11,000 tags per second. Half of the members free 20 million of its tags, over about 10 s. Its disk reads 3 GB/s, or 100,000 blocks per second.

| Design | Last holder found, after its expiry | Cost while nothing fails |
|---|---|---|
| Before: batches that each scan | Up to 54 s: a late tag waits for the running scan and then for its own | None |
| A circular scan that tags can join | 27 s, and delivery takes 5 to 10 more | None |
| Also start when a session has missed half of its lease | 12 s. A closed session gives no warning, and a short lease little. | A feed event for late renewals |
| A circular scan of a second index, of the tags with later registrants | 5 to 9 s, and it grows with the overlap: mirrors double it. | Another copy of those entries, and a new file format. Tags of 0.6.0 and claims without a registration need the full scan. |
| A bit in the filter for "has later registrants", and random reads for those | 67 s: a third of 20 million reads | None |
| Scan for all open claims every 10 minutes | 33 s: a sixth of an hour's claims is newer than the last scan | 133 MB/s and 0.1 cores per server |
| **Read the holders in the background after each grant** | No read | 11,000 reads per second, 0.07 cores and about 0.2 GB per server |

## The design

`shard/holder_cache.py`. Nothing is replicated or stored, and no message changes, so it needs no cluster version.

| Choice | Why |
|---|---|
| A process turns it on once an expiry of all of its open claims could read 4 GiB: for each leader the smaller of its buckets and 32 KiB per tag. | Below that the scan is fast enough, and costs nothing while nothing fails. |
| Every 10 s a leader searches for the tags of its unread claims. | Each search scans the memtable, so once a second would cost ten times that. A lease is longer, so a crash leaves nothing unread. A closed session leaves 10 s of grants to the old path. |
| Holders are kept by session and offset, in 8 B, and the claimer is not stored. | A unique tag takes no memory, and an expiry needs no hashing or sorting of tags. The claimer's own member is now notified even of a tag that it never registered, which tells it nothing new. |
| A registration looks its tags up in the claim table, and appends its member. | The index is not read again. A read first waits until all earlier proposals are applied, or a registration between the two would be in neither. |
| A new leader reads its open claims and the retained freed tags in one pass, and a large expiry waits for that pass. | Two scans at once would each take twice as long. |
| A tag keeps at least 17 holders, and more while the shard has under 2 million open tags. | It bounds the memory. An expiry with up to 32,768 tags beyond that bound reads them again, so one victim's tags still reach only their holders. |

## Measured

`bodega bench --scenario outage --sessions 300 --records 90000 --shards 9 --lease-seconds 20 --preload 150000000 --register --set index.direct_reads=true`, on four cores of a busy host, one run each. It frees 13.5 million tags, and the survivors register after the grants.
`--set shard.max_takeover_read_bytes=50000000` makes that index count as a large one. [The full size](takeover-goals.md) has 13 times as many.

| | Without the cache | With it | With it, and one of three servers killed at the first expiry |
|---|---|---|---|
| Read from the index after the first expiry | 875 MB | None | 57 MB, by the new leaders |
| Registries' CPU-s from then on | 6.1 | 4.1 | 5.0 |
| Longest takeover | 2.5 s | 2.3 s | 2.7 s |
| The cache | | 36 MB | 36 MB |

The time hardly differs, since this disk scans that index in a second. What carries over to 80 billion tags is that no read remains.
With 180 million freed tags and a killed server, the longest takeover took 16.6 s and the registries 135 CPU-s. An earlier run without the cache or the kill had taken 25.7 s and 234 CPU-s. Those are single runs, and other code changed between them.

**Memory** is 2.7 B per open tag if a third have one other holder, or 0.11 GB per server at the target. It counts towards `shard.memory_bytes`. A new leader's pass briefly needs more, by calculation under 100 B per open tag of its shard.

**CPU time is the price.** `python benchmarks/holder_search.py` took 6.0, 6.2 and 6.9 µs per tag for one interval's 15,000 tags, with direct reads of a run of 200 million and a memtable of a million.
So with a large index the main number rises by 6 to 7 CPU-s per million records, which is a sixth of [its 38](third-target.md#after-the-first-fixes). With a smaller index the cost is one timer per shard.
Two thirds of those reads find only the claimer. A second filter key for tags with later registrants would avoid them, but changes the file format, and would have to cover claimers that never registered. It was not built.

**A failover** still needs one scan, but only of the shards that moved. By calculation, one failed server of nine gives each other one 10 GB to scan, or 3.3 s at 3 GB/s, and a lost site 40 GB, or 13 s.
One pass keeps 1 MiB in flight, and read 0.8 GB/s on the test disk, at which a shard of 11 GB takes 14 s. After a restart of the whole cluster, the first 27 s or more are as without the cache.
