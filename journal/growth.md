# Growth over a month

## Method

The [soak test](soak.md) is dominated by tags. At 17.3 million updates a month, a leak of 100 B per update is 1.7 GB, but only 7 MB in that test.
So `benchmarks/growth.py` uses tasks of ten records, varies sessions, updates and versions separately, and samples Python's count of allocated blocks
beside the resident size. I also read the servers' and the client's containers for what removes their entries. [docs/growth.md](../docs/growth.md) has the result.

```
python -m benchmarks.growth --member-count 1000 --round-count 6    # At commit 0a24a6a, on two cores. Stopped in round 6.
```

| After round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Sessions | 1,809 | 3,618 | 5,427 | 7,236 | 9,045 |
| Updates | 1,500 | 3,000 | 4,500 | 6,000 | 7,500 |
| Versions | 519 | 1,039 | 1,559 | 2,079 | 2,599 |
| Aggregator: thousand blocks; resident MB | 625; 291 | 626; 311 | 628; 311 | 629; 311 | 632; 314 |
| First gateway | 259; 84 | 260; 90 | 261; 90 | 262; 91 | 263; 91 |
| First store | 359; 128 | 368; 137 | 371; 139 | 382; 148 | 386; 151 |
| First registry | 847; 284 | 871; 290 | 886; 297 | 904; 301 | 917; 310 |
| Its SQLite file and WAL, MB | 4.6 | 4.8 | 5.0 | 5.0 | 5.0 |
| The store's files, MB | 76 | 148 | 70 | 144 | 93 |

Sealed history took 92 B per update, with its key, and 55 B per version. The first node's log files, Raft logs and descriptors had no trend, nor had a member's directory.
The sizes of versions with 81 and 239 slices come from encoding synthetic rows with random digests.

A separate `bodega.Client` ran 2,400 tasks. From task 800 on it had 567,200 to 567,400 blocks after a collection, and 272 to 274 MiB.

## Memory was still rising

A fit of those rows predicts tens of gigabytes after a month, so the slopes needed a cause. I repeated the load with `tracemalloc` in the servers, a full collection before each
snapshot, and the constant limits made small.

| Process | What had grown | Limit |
|---|---|---|
| Gateway | Entries per member, which looked like a leak per session because each member picks a gateway at random | The member count |
| Store | Names of deleted updates | 65,536 |
| Aggregator | Update headers; see below. With a small cache, no line gained over 38 blocks in a round. | |
| Registry | Takeover samples and expired claim ids | 1,024 and 262,144 per shard |
| Registry | Reference cycles: 7,500 blocks per round of 449 sessions and 290 updates | A full collection at 1.75 times the block count |

With the small limits, a registry's live blocks changed by +1,900, +1,800, +400 and -300 in four rounds, and its traced bytes ended flat.
Its anonymous memory still rose by 3.4, 2.1, 1.0 and 1.1 MiB. That remainder is unexplained: it may be first writes to preallocated tables, fragmentation or a native leak.
No run was long enough to show a plateau of the resident size or the first automatic full collection. I did not trace which objects form the cycles.

## The aggregator's headers

The aggregator cached the last 8,192 headers, although it reads each update for one version only. A header shares its tensor entries with the previous one if they are equal, which
hides the cost while all members upload the same dtypes. Otherwise a header of 448 tensors takes 211 KB, so the cache could reach 1.7 GB. It is now cleared with each new base
version, which leaves at most 53 MB for 250 updates. Sharing among several recent layouts was the alternative, but the order of tensors is a member's choice.

## What was left

An old version's row names slices that the stores have deleted. Dropping those would save 0.4 GB per ledger replica and month, beside an index of a terabyte, and would need a new segment format.
