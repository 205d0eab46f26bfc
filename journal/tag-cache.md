# The tag cache

Tagging 50 million records costs about three core-hours of OPRF work; parsing them costs about a minute. So the cache is two
files with different rules. Keys are kept whatever happens to the files. The record index is thrown away freely.

## Addressing keys

| Option | Problem |
|---|---|
| By file and position | A touched or moved file loses everything. |
| By the hash of fixed windows of bytes | One inserted line shifts every later window, and so does a change of format. |
| By each text's hash | Perfect reuse, but a 50-million-entry disk table with a random read per record. |
| **By content-defined chunks of normalized texts** | Reordering the records loses the keys. |

Only the last was built. A text's hash decides whether a chunk ends after it, and the SHA-256 of the chunk's texts addresses its
keys. Chunks span files, so splitting, joining, compressing or converting files costs no OPRF work. 50 million short records
make about 40,000 chunks, which fit in a dictionary.

The first version counted records (at least 256 per chunk) and capped a chunk at 2 MiB. With texts over 8 KB the cap always came
first, so no boundary depended on content and an insertion could shift the later chunks. Each record now has a weight that grows with its length,
and the limits and the boundary probability are in weights. A separate cap on spooled bytes bounds memory when the other columns
are large: 200 KB images beside short texts peaked at 220 MB.

Keys are written one frame per window, not per chunk, so that opening the store reads about 1,500 headers instead of 40,000.

## Detecting change

Hashing all input at each start would be the simplest rule, but a Parquet file would have to be hashed whole before its first tag.
The index is instead trusted while inode, size, mtime and **ctime** are unchanged; `utime` cannot restore ctime. A write
in the same clock tick as the previous one would not change it, so the scan first waits until the ctime is 20 ms old (2 s on
file systems with whole-second stamps). Marking such files untrusted, as git does, would have made every "download, then
train" job parse twice. A file system that does not maintain ctime defeats this between runs. Even then, each record's own
checksum is verified before it is trained.

Nothing is fsynced. Every frame is checksummed, and replay stops at the first frame that is torn, damaged, stale or without keys.
The scan resumes from that frame's predecessor. The last window is reused only if the whole file list is unchanged: its final
chunk was ended by the input, not by content.

## Random reads

A read is two `pread` calls: the 32-byte entry, then the record. The goal was 1 us per record plus decoding.
`experiments/sources_random_reads.py`, us per 32-byte read in batches of 4,096:

| Method | 0.24 GB file | 6 GB file, machine overloaded | Cost |
|---|---|---|---|
| `map(os.pread, ...)` (kept) | 1.00 | 1.70 | |
| mmap, unmapped every 256 reads to bound resident memory | 2.05 | 4.85 | |
| Numba loop around libc's `pread`, GIL released once | 0.69 | 0.77 | 117 MB resident, 0.5 s at start |

Two wrong guesses. A mapping was expected to win, but under a memory bound nearly every read is a page fault. And releasing the
GIL once per record was expected to collapse beside a busy thread (5 ms per reacquisition); it took 3.4 us against Numba's 2.0.
The system call is the floor: two cost about 1.4 us even from compiled code, and the client does not otherwise load Numba.

So the only large gain is one call fewer. Entries stay in memory for up to 2 million records (64 MB). Alternating three times on
2 million records, decoding included:

| Batch | Entries in memory | Entries on disk |
|---|---|---|
| 32 | 1.58, 1.59, 1.85 | 2.61, 2.54, 2.31 |
| 4,096 | 1.14, 1.10, 1.08 | 1.94, 2.02, 1.73 |

At first the table was dropped only when it overflowed, which raised the peak of a 50-million-record run from 137 to 189 MB for
nothing. It is now dropped as soon as the extrapolated count exceeds it.

**Larger sources miss the goal.** Offsets alone would fit (2.5 B per record, 125 MB), but the checksums would not, and a read
would then rest on `fstat` alone. That trades "never a text that differs from the tagged one" for 0.8 us, so it was not built.
Reads are also issued one at a time, so a source that is not in the page cache is bound by disk latency; this was not measured.

With 5,000 files, 128 descriptors cannot hold the working set and most reads pay an `open`. Grouping a batch by file took batches of
4,096 from 5.7 to 4.5 us per record.

## Pipeline

One thread scans; up to four windows are at the tagger; results go to disk, and `iter_tags` reads from disk. A queue between the two
would stall the tagger behind a slow trainer, or grow without bound. Windows double from one chunk to 32,768 records.
Cancellation waits for the scanning thread, so that no thread writes after the lock is released. A resumed scan passes over the
indexed part of a file in one call, which could have delayed Ctrl-C by minutes; a stop flag is now checked after every block.

The distinct count partitions the keys into temporary files and sorts each by its first word, with a full comparison if two
distinct keys share one.

## Checking the tests

Seven faults were injected one at a time (no ctime, no key checksum, no body checksum, unordered windows, a stale fingerprint,
fixed chunks, rejections counted again on resume). The last survived, because the damage test had malformed JSON but no
undecodable bytes, which are rejected at an earlier stage. It now has both, and fails on that fault.

## Several processes of one member

Eight processes on one file each had a cache of their own, tagged everything, and all died on the member's quota.

| Option | Problem |
|---|---|
| One process tags and the others follow its index | One paused process stops all, and a process with other files would truncate the index under its readers. |
| One key file with a lock for appending | A process killed in a write leaves a torn frame in the middle; one paused in it blocks the rest. |
| **A key file per process, read by all, and a lock per chunk** | Each process still parses the files and keeps its own index and spool. |

The file format is unchanged, and every file has one writer. Keys are copied, not referenced, so deleting one slot harms no other. The locks
only save work. After 20 s a waiting process moves to the chunk's next lock, so one of them takes over from a paused holder, not all seven;
the timeout doubles so that a slow link does not multiply its own traffic. They are POSIX locks, which forked data loaders do not inherit, but
which do not exclude two clients inside one process. The eight processes now evaluate 50,000 records once, and all finish.
