# Soak test

## Method

A restart hides a leak, so `benchmarks/soak.py` restarts only two nodes. The third, the key service and the aggregator
run throughout. Real `bodega train` processes are too slow to fill logs and cause merges in half an hour, so pre-tagged
sessions supply the volume. Both kinds add to one model, which is checked exactly. The figures are in
docs/performance/soak.md.

## A kilobyte per second in the aggregator

The aggregator grew from 36.6 to 38.2 MB, which looked like noise or a leak per update. It was neither.

1. With six times the update rate and no minimum interval between versions, it was flat for four minutes.
2. The samples showed steps of 110 to 210 KB every 215 s, the interval between node restarts.
3. With a restart every 11 s, `gc.collect` found 1,671 unreachable objects, among them `_Upload` and `UploadChunk`.

An upload stored the error of a store that was down. The error's traceback referred to the upload, and the upload to its
data. That data is a whole model version: 1 KB here, but up to 1 GB. The collector runs after a number of allocations,
whatever their size, and an upload leaves about 40 objects. So a store outage would have retained dozens of versions.
Dropping the traceback breaks the cycle; the same run then found no garbage. A test checks the data's reference count
with the collector disabled.

## The registry's memory is a high-water mark

Anonymous memory less the current filters rose by 30 to 70 MB after some restarts of other nodes, and did not fall.
During those, the process led a second shard. Its filters were freed afterwards, but the allocator evidently keeps blocks of
that size: between restarts, the process's own filters grew and its total did not. Less the *peak* of the filters, the six
intervals have 683, 819, 749, 751, 781 and 805 MB. A second run ended at 881 MB. Nothing was changed, and half
an hour cannot exclude slow fragmentation.

## Low disk space

A leader that is low on space refuses claims but keeps its leadership, so a third of the shards stop although a majority
has space. Handing over would not help that node: as a follower it would keep filling its disk, and then drop out.
The refusal gives the operator time while all replicas are intact, so it stays.
