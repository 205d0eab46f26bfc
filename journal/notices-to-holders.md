# Notices go to the holders of a freed tag

**Problem.** The index stored that a tag is shared, and not by whom, so [every member downloaded every freed shared tag](takeover-of-unasked-records.md). When 2,000 of 4,000 members vanish with 5,000 shared claims each,
that is 10 million tags × 4 B × 2,000 survivors = 80 GB, and most takeovers missed the 30 s of P4. The survivors needed 600,000 of those tags, or 2.4 MB.

The first design had rejected storing holders, for "a disk read and a liveness test per holder". That was a wrong guess. One read finds all holders of a tag, reads can share a scan, and liveness needs no test:
a dead member does not ask.

## Result

`bodega bench --scenario outage --sessions 4000 --nodes 6 --shards 67 --lease-seconds 20 --server-cpus 0-11 --client-cpus 12-31`, three runs in turn with 0.6.0 on an otherwise idle 32-core machine.
2,000 victims have 15,000 claims each, and 2,000 production clients, 80 ms away, have 300 of them queued each. A takeover counts from the expiry of its own victim.

| | 0.6.0 | Notices to holders |
|---|---|---|
| Longest takeover | Over 48 s; 63-70% had not happened 45 s after the last expiry | 9.8, 11.6, 10.4 s |
| Over 30 s | 76-81% | None |
| Bytes of fingerprints | 24-29 GB until then | 2.4 MB, which is the limit |
| Registry; gateway CPU-s | 333-341; 231-238 | 86-97; 24-31 |

The load's 20 cores may have limited 0.6.0 as well, although they drop foreign fingerprints with a bitmap before a client searches them.
Those runs predate the rule that a busy member leaves a surplus to others for 5 s.

With that rule, 12 load cores instead of 20, and another benchmark on the remaining 8, one run each:

| Load | Longest takeover | Goal | Fingerprints | Registry CPU-s |
|---|---|---|---|---|
| The same | 14.2 s | 15 s | 2.4 MB | 114 |
| `--kill-server`, at the first expiry | 14.2 s | 30 s | 2.5 MB | 113 |
| `--records 90000 --set index.direct_reads=true --set shard.memory_bytes=8000000000`: 180 million freed tags, and 5.7 GB read from an index of about 250 million entries | 29.5 s | 30 s | 2.5 MB | 250 |

The last has no margin, with an index far smaller than the target's. CPU time limits it, and not the disk. A repetition under a profiler took 31.0 s and 269 CPU-s, with 278 late takeovers.
Of one registry's samples, 22% were the start of the searches, mostly two dependent cache misses per entry of the memtable, and 5% were every replica's sort of the freed tags.
Prefetching in groups cut that start from 0.5 to 0.2 s per 2.7 million tags, and only the leader now sorts. One run then took 25.7 s and 234 CPU-s. The load with a killed server has run only at the first row's size.

That other benchmark frees 30 million shared tags, of which six survivors have 5,000 each, on six server cores. In three runs in turn, 0.6.0 took 35.3, 17.5 and 38.0 s and sent 326 to 718 MB, and this design took 6.6, 6.3 and 7.2 s and sent 120 kB.
Only 0.6.0's runs shared the machine with the loads above, on separate cores.

At a tenth of the size, with that rule, on four cores of a busy host, one run each:

| Load | Longest takeover |
|---|---|
| A server is killed at the first expiry | 3.1 s |
| 200 victims with 90,000 claims each, and direct reads of an index of 84 million entries; the searches read 934 MB | 2.7 s |
| 100 members, all of 0.6.0; gateways defer their notices by those 5 s. They got only their own 60 kB. | 6.7 s |

With 2,000 members and 67 shards on those four cores, before the two changes of [the last section](#what-remains-is-the-claims), the longest took 33 s: servers and load together need more cores than that.

## Where the holders are stored

| Option | Verdict |
|---|---|
| Which members overlap with which | A few bytes per member, but with Zipf duplicates everybody overlaps with everybody. Not built. |
| In each claim, from the grant on | See the next section. |
| A second index of the shared tags only | A scan after an expiry would read a seventh to a third as much. But the absence of an entry would not prove that nobody waits: a claimer need not register, and 0.6.0 marked tags as shared without any holder. So the first index must be read too. Not built. |
| **Further entries of the same key in the registrants index** | Chosen. One read finds all holders, and the filters, merges, snapshots and memory budget stay as they are. |

The hard part was the upgrade. 0.6.0 combines two different values of a tag to "shared" lazily, in whichever merge meets both, and records no third member. Two unmerged values therefore look like a complete list, and are none.
A switch of the rule at a log entry fails too, since replicas flush at different times. So the rule does not switch. A tag's *first* registrant is stored as before, and two different first ones still mean "unknown holders".
From cluster version 6 the leader logs the others as *later* registrants, with a 17th bit. Their set collapses to "unknown" above 255. Both rules are independent of the order, so the replicas' digests agree whenever they merge.

Tags with unknown holders go to all, as before. A tag that 0.6.0 marked stays so until it is done, since nothing tells when all of its holders have registered it again.

**Bytes.** The 17th bit makes a value three bytes long. `python benchmarks/holder_search.py`, with 4,000 members and one small run, whose filter takes 0.7 B more per entry than a large one's:

| Corpus | Entries per distinct tag | Registrants index, B per tag | With the done index, calculated for large runs |
|---|---|---|---|
| No duplicates, or 0.6.0 | 1 | 9.1 | 27.3 B |
| A third from a Zipf pool | 1.13 | 11.7 | 29.5 B |
| A third shared with one other member | 1.20 | 12.2 | 30.2 B |

Each further holder costs 9.4 B, so 34 B are exceeded at 1.6 holders per tag. Five mirrors of everything cost 66 B per tag, or 13 B per record of a member. Lists of 2 B per holder would cut that, but need entries of variable size.

**CPU.** `bodega bench --register --sessions 32 --duration 8 --shards 3`, in turn on four cores of a busy host: the registries took 1.95, 3.0 and 1.96 CPU-s per million records with 0.6.0, and 1.99, 2.10 and 2.22 now.
The claim path did not change. A tag's third and later registrants now write a log entry, as its first does, and so does a member that registers a shared tag again.

## When they are read

The same benchmark, on a run of 200 million tags (1.4 GB of buckets) with direct reads, on a disk that others were using:

| Read at | Tags at once | CPU µs per tag | Tags/s | MB read |
|---|---|---|---|---|
| The grant | 1,000 | 6.5 | 87,000 | |
| The expiry | 10,000 | 5.2 | 119,000 | 12 |
| | 100,000 | 3.1 | 118,000 | 476 |
| | 1 million | 0.74 | 640,000 | 1,404 |
| | 4 million | 0.31 | 2 million | 1,414 |

Reading at the grant would make every record cost the registries four times as much, for claims that almost never expire. It would also have to replicate the holders, and to update open claims at each registration.
**So the leader reads after the expiry, in key order.** That costs random reads for few tags and one scan for many. It includes a member that registered after the grant, and a new leader simply repeats it.

**The limit** is the smaller of the freed tags over the disk's random reads per second, and the leaders' buckets over its bandwidth. At 80 billion tags on nine servers, each leads about 80 GB of buckets.
One victim with 90,000 claims then needs 10,000 reads per server, or 0.1 s. For 2,000 victims it is a scan: 27 s at 3 GB/s, and up to twice that for a tag that is freed just after a scan has begun.
**At that size the 30 s are not met by calculation**, unless a server's disks read over 5 GB/s; with 3 GB/s they hold up to about 40 billion tags. So a large index is now [read before the expiry](holder-cache.md).

## Delivery

A gateway wakes its members in stages of 1, 8 and then at least 32, half a second apart, and sends one request per shard for a whole stage. The reply has each member's fingerprints, less the tags that have been claimed meanwhile.
0.6.0 already had a field for tags that go to one member, and members see the same messages as before. So members of 0.6.0 get the same gain, and gateways and shards of both releases work together.

The list of freed tags no longer overflows. A freed tag takes the 16 B that it took in its claim, and stays for at least a minute. That deleted the Bloom filter, its download and the client's lookups, and with them K83:
`benchmarks/large_takeover.py` took over beside a Python trainer in 2.7 s after 2 million claims had expired on each shard (one run), where it had taken 26 to 35 s.

**That has a cost on disk, which is open as K960.** On disks of 1.5 GiB, 52 sessions that each freed 480,000 tags left a file of 365 MiB, which took the stores below their reserve of 1 GiB. No upload was accepted in the next 270 s; 0.6.0 finishes that load.
The retention's clock advances only with ledger events, so that an outage does not count, and dropped tags make no checkpoint due. A fix needs both a clock that runs while the shard serves, and that checkpoint.

A member that is revoked and added again has a new number. Its saved record states would have kept it from registering, and so from getting notices; they now include the number.

## Distributions that it handles badly

600 members on four cores of a busy host, one run each. Busy survivors wait up to 5 s for others before they take what they do not need soon.

| Every freed tag has | Freed tags | Longest takeover | Bytes of fingerprints per freed tag | Tags claimed per freed tag |
|---|---|---|---|---|
| 5 holders, 4 alive | 90,000 | 7.3 s | 16 | 4 |
| 50 holders, 49 alive | 90,000 | 7.7 s | 196 | 36 |
| 301 holders, 300 alive | 18,000 | 6.2 s | 1,199 | 114 |
| 200 dead holders, and a thirtieth also a live one | 90,000 | 3.1 s | 0.13 | 0.03 |
| 300 dead holders, which makes them unknown | 9,000 | 3.1 s | 1,184, or 4 per survivor | 0.03 |

The leader keeps 8 B per freed tag and holder. Beyond 33 million of those per shard, the tags with the most holders count as unknown, but never those with up to 17.
The worst case remains a tag with unknown holders that are all dead: every survivor downloads it, as in 0.6.0.

## What remains is the claims

Each survivor's 300 records lie on 67 shards, so the outage above causes about 130,000 claims of four or five tags. By a profile at a quarter of that size, they and their replication take most of the servers' time.
The same profile found two costs of the search, which were removed but not measured by themselves. Each search scanned the memtable and described its thousands of chunks again, so searches now start 0.4 s apart and the descriptions are kept.
