# The Raft log and the cost of an entry

Goal: under 250 µs of CPU per 14 KB entry, summed over three replicas, kernel included. All figures are from a 32-core
AMD EPYC virtual machine with ext4 on a virtio disk, shared with other load (load average 12 to 35), so single runs vary
by 20% or more and tail latencies mostly show the neighbours.

## One durable write

`experiments/raft_sync.py`: thread CPU / wall time in µs, median of five runs of 200 writes.

| Variant | 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|
| Append, fdatasync | 92 / 297 | 126 / 418 | 440 / 793 |
| Append, O_DSYNC | 102 / 306 | 136 / 414 | 237 / 570 |
| fallocate, fdatasync | 92 / 309 | 123 / 407 | 174 / 550 |
| Reused file, fdatasync | 48 / 180 | 65 / 212 | 92 / 292 |
| Append, O_DIRECT, fdatasync | 72 / 271 | 83 / 330 | 125 / 476 |
| fallocate, O_DIRECT, fdatasync | 69 / 281 | 90 / 322 | 122 / 461 |
| **Reused file, O_DIRECT, fdatasync** | 55 / 185 | 63 / 207 | 75 / 277 |
| Reused file, O_DIRECT, O_DSYNC | 50 / 176 | 61 / 214 | 78 / 272 |

I expected `fallocate` to help; up to 64 KiB it does not, presumably because the first write to an extent still changes
metadata. Only overwriting does. `O_DSYNC` gains nothing over a separate sync. `O_DIRECT` helps while there is no segment to reuse, and
keeps a log that is almost never read out of the page cache that the index needs.

The floor at eight entries a batch is therefore 3 x 67 / 8 = 25 µs per entry for the disk, plus copies and sockets.

## The whole path

`experiments/raft_replication.py`: three processes on three cores, three groups at 1,000 entries/s each, plain TCP, a
state machine that does nothing. The load generator is included. Three alternating runs; µs of CPU per entry.

| Version | Runs | Median | p50 latency |
|---|---|---|---|
| First version: buffered appends, a writer task, 4 ms batches | 374, 338, 359 | 359 | 7.7 ms |
| Writer driven by callbacks; encoding and checksum on the loop | 368, 452, 337 | 368 | 6.1 ms |
| That, with reused segments only | 351, 338, 317 | 338 | 4.8 ms |
| That, with O_DIRECT only | 315, 353, 287 | 315 | 4.8 ms |
| Both | 338, 326, 285 | 326 | 4.5 ms |
| Both, no batch interval | 472, 355, 386 | 386 | 2.1 ms |
| **Both, 8 ms batches** | 205, 215, 213 | 213 | 7.5 ms |
| Both, 4 ms, all groups' batches aligned to one time grid | 328, 288, 298 | 298 | 4.7 ms |
| Both, 8 ms, aligned | 242, 222, 205 | 222 | 8.1 ms |

- The callback writer and the aligned grid are within the noise. The first stayed because it has fewer steps per write; the
  second, a two-line change, was dropped.
- The disk changes gain about 10% together, less than the microbenchmark suggests. The profile of the first version had
  14% in page allocation, which is gone.
- The batch interval is the only large gain. A batch costs about 1 ms over three replicas, whatever its size. After the disk
  changes, the profile had 53% in the kernel: 24% in task switches, 17% under futex calls (the hand-off to the worker thread and the
  GIL; the two overlap), and only 15% under `pwrite` and `fdatasync`. The interpreter had 35%.

So we are far above the disk's floor, and the gap is waking threads and running Python once per batch.
Not built: syncing on the event loop (a stalled disk would stop heartbeats), one log for all groups of a process (fewer syncs, but shared
compaction and shared corruption), and kernel asynchronous I/O (it would bypass the `Disk` interface that the simulator replaces).

The interval has since been removed; see [raft-cost.md](raft-cost.md). It applied only when callers overlap, so a lone client waits for nothing, and a batch of 256 KiB starts at once.

The final defaults, mostly on a much busier machine (load average up to 53, disk shared):

| Load | µs per entry | Note |
|---|---|---|
| 3 groups x 1,000/s | 243, 229, 217 | p50 10 to 19 ms, p99 83 to 121 ms; in the table above the same interval gave p99 15, 15 and 130 ms |
| 6 groups x 300/s | 335 | Misses the goal: a batch holds about three entries. Fewer, busier groups are cheaper. |
| Overload | 118, 135 | 22,160 entries/s in one run, and 8,416 in another, which was not CPU-bound |
| Idle | | 0.7% of a core per process with 6 groups, 1.1% with 24 |

## Format

- **One frame per sync, numbered.** Only the last frame can be torn. An invalid frame followed by a valid later one is
  corruption; the scan looks for the log's random marker, so that a client's bytes cannot imitate a frame. Numbers also
  tell the stale frames of a reused segment from live ones, and show a missing segment. A flipped bit in the very last frame
  cannot be told from a torn write; the restart protocol restores it, except on a sole voter.
- **No physical truncation.** A frame that starts at an existing index replaces the suffix. A reader's file offsets therefore
  stay valid while the log changes. One consequence was missed at first: after compaction, a segment's first frame can
  start above the log's base, because a later frame replaced it.
- **Frames are packed, not padded.** Padding each to 4 KiB for `O_DIRECT` would multiply the size of the ledger's log. Each
  write repeats the last partial block instead, which assumes that rewriting a sector with the same leading bytes cannot
  destroy them. That holds below cluster version 6; see [torn blocks](raft-torn-blocks.md).
- **The term travels in the frames**, so an election costs one sync on the same path.

## Snapshots

Chunks of 512 KiB, eight in flight, throttled to 256 MiB/s. Under 1,000 entries/s an empty replica recovered with a 2 GiB
snapshot in 8.2 to 8.5 s (four runs) and with 4 GiB in 18.6 s (one run, commit p99 50 ms on a busier machine). I expected smaller sync intervals on the receiver
to protect commit latency, but p99 was 24 and 14 ms at 32 MiB, and 14 and 18 ms at 4 MiB, so 32 MiB stayed. The window
limits a transfer to 4 MiB per round trip: raise `snapshot_window_chunks` between distant sites.
