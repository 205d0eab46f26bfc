# Index: the layout of a run

## Problem

Two grow-only maps must fit in 32 B of disk and 2 B of RAM per tag, cost about 60 ns per written tag and per absent
lookup and 250 ns per cached hit, open in constant time, and stay correct and linear for tags that are not uniform.

## An existing engine?

RocksDB through rocksdict, behind the same interface (`experiments/rocksdb_index.py`), at 100 million tags:

| CPU ns per tag | RocksDB | Own index |
|---|---|---|
| Write on a leader | 2,995 | 74-104 |
| Absent lookup | 1,110 | 72-132 |
| Present lookup | 5,756 | 216-338 |
| Disk bytes | 28.5 | 18.1 |

With write batches, multi-get and a memtable filter it is two to five times faster than the first probe suggested
(5,700 ns per put, 3,500 per absent get), and still one write on one replica costs twice the budget of a record on
three. `done` alone would also take nearly all of the disk budget.

## Sorted by tag, or by a hash of it

Honest tags are uniform, so the first plan was to sort by the tag, with a sparse index and a fallback sort for skewed
input. Instead, runs are ordered by `key = mix(word0 ^ mix(word1 ^ seed))`. For a fixed second word this is a bijection,
so (key, second word) is the exact tag and the audit inverts it. Keys are uniform for sequential, equal or zero words,
so the fallback and the sparse index both disappear: the bucket is the top of the key times the bucket count. The
price is four multiplications per tag, and a seed that clients must not know. A client that knew it could fill one
bucket and make lookups in it linear.

## Fixed blocks or variable buckets

Three layouts were compared on paper; only the last was built.

- *Fixed blocks addressed by hash, spilling forward.* No directory, but 5-10% empty space and a second read for spills.
- *Fixed 256-byte blocks with a sparse index.* The fewest bytes per hit, but a separate cache miss for the index, and
  dropping key bytes needs a bound on the gaps within a block. Without that, both maps take about 32 B with filters.
- *One variable bucket per filter line.* The 64-byte line holds 448 Bloom bits, the bucket's first entry index and its
  own checksum. The filter probe finds the bucket for free, and the bucket number implies two bytes of the key from
  65,536 buckets on. Value width is per run. Result: 18.1 B for `done`, 9.2 B for `holders`, filters included.

The last one had consequences that were not planned:

- Entries within a bucket need no order, so there is no comparison sort and no k-way merge. Flush, merge and preload
  are one kernel: a counting sort of a key range into buckets. It costs about 10 ns per entry, and decoding 4.
- Repeats in `holders` are found with the filter line that is being built: only a positive probe scans the bucket.
- A line has its own checksum, so a new leader can probe lines in the mapped file while it loads them. No second
  lookup path is needed for the first seconds after a failover.

Its weakness is the hit: it verifies 32 to 48 entries, ten cache lines or more.

## Filter size

Every run adds its false positives. Runs under 67 million entries get 32 entries per line (2 B; about 0.25% per run),
larger ones 48 (1.33 B; 1.3%). At 1 billion tags in six runs, a lookup with a quarter hits reads 0.294 buckets. Keeping a
leader under 2 B for both maps would need about 84 entries per line in `holders`, an estimated 11% per run, and each
false positive is a disk read during a join. So the RAM target is met as the mean over replicas, not on a leader.

Fingerprints have 56 bits, not 48: with 48, a test with a million tags and a million absent lookups would see a false
match once in 280 runs.

## One map or two

`experiments/index_merged_map.py`: 50 million registered tags, half of them done, cached, three alternating runs. The
merged map is modelled in its best case, one entry per tag.

| Per tag | Two maps | One map |
|---|---|---|
| Claim | 125-131 ns, 0.40 reads | 259-273 ns, 1.06 reads |
| Registration | 184-190 ns, 0.46 reads | 131-135 ns, 0.40 reads |
| Disk when all are done | 26.8 B | 18.4 B |

One map saves a third of the disk and of the cached registration, but every claim of a registered tag becomes a read:
2.6 times as many, and reads are the limit at size. Claims are the latency-critical path, so there are two maps.

## Merging

Tiered with a fan-in of 8: write amplification 1.9 at 100 million tags and 2.9 at 1 billion. One merge per tier is in
progress and the lowest tier steps first, so a merge of minutes does not let small runs pile up. With the event loop
saturated at 3 million tags per second, the index had 15 runs after 100 million tags. A flush performs merge steps itself at 40 runs.
A merge is postponed if the disk lacks space for it, because a full disk would stop the replica.
