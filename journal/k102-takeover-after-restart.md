# K102: A restarted client missed a takeover

Found by a model testing takeovers.

**Symptom.** A client that restarted just after an expiry left 2,000 freed records unclaimed for over 45 s.

**Cause.** The watcher searched the backlog once per page of freed tags. Records that were still being loaded or registered were never searched.

**Fix.** Until the source is registered, the backlog retains the fingerprints and matches each new record against them. Reading the shard's list again would not do, since loading may outlast its 2 minutes.
A shard whose list overflowed was at first looked up again only once loading had ended, which may be hours later. Now that is also done every 10 s, for the 2 minutes for which the shard keeps its filter.

**Tests.** The first three of tests/client/test_takeover.py.

**Second fix.** Beyond 4 million retained fingerprints, those of some shards were evicted. Now they spill to disk in the sorted runs of the [takeover index](takeover-index.md), and newly loaded
records are matched with them in sorted batches (`test_loading_client_takes_over_records_of_all_shards`).

**Cost.** During loading, up to 32 MiB of memory and 8 bytes of disk per freed tag, and up to 13 more lookups after an overflow.

**Still open.** After a restart, a record is taken over only once it is loaded again, since a claim needs its tag. Without the saved record states it must also be registered again.
Closing that needs an index that outlives the process, and a corpus that can verify and read a record before those in front of it. Neither was built.

No client can keep the 30 s in every such restart. With an empty state directory it has to tag the record again, at the key service's rate, and nothing tells it which record a freed fingerprint belongs to.
With a tag cache the bound is possible, but `Corpus.iter_tags` yields in source order and `read_records` serves only yielded records, so the change spans the sources, the cache and the backlog. It has not been attempted.

**Time to load.** Short JSON lines, `shared-key` tags, files in the page cache, and 3 shared cores:

| Records | Empty state directory, s | With the tag cache, s |
|---|---|---|
| 5 million | 14.6 | 1.4, 1.5, 1.7 |
| 20 million | 63.2 | 5.9, 6.2 |
| 50 million, later, on 4 cores, until all were registered | 103.6 | 8.3, 9.7, 10.2 |

So a restart with its cache keeps the 30 s at the brief's largest size. Without it, the OPRF's kernel alone needs 7.7 CPU-µs per record at the member and the key service together, or 385 CPU-s, of which no part can be skipped. A slower disk or processor, a record filter or changed files can still make it miss the 30 s; those were not measured. Without the cache, loading takes 30 s at 10 to 15 million records.

**No small fix exists.** This is from reading the code. `_read_tags` already loads without waiting for registration or training, so there is no wait to remove.
Searching the cached keys for freed fingerprints first would need the same read and the same derivation of every tag. A saved index by fingerprint avoids that, but `_add_tags` applies the saved states, the exclusions and the record filter in source order, and each would need random access.
Neither helps the client without a cache, which is the case that was measured above 30 s.

**Claiming before loading was rejected.** Since notices go to a tag's holders, a shard could send whole tags, and a restarted client could claim them unread. That would meet P4's letter, but no record would be trained sooner:
training needs the record, which the 63 s above are spent finding. The client would meanwhile keep it from mirrors that can train it, which is the [hoarding](moving-claims.md) that the checker now rejects. A tag with unknown holders would also be revealed whole to everyone.
