# A torn block must not hold synced Raft frames (K808)

**Problem.** Direct I/O writes whole blocks, so each append repeated the last partial block, which held synced frames. A model testing 0.6.0 damaged that block, and the log lost 38 of 90 synced frames without an error:
no valid frame follows them, so they look like a torn tail. Peers restore such frames, but a sole voter has none. The simulator missed it because a torn sector always kept its old or its new content.

**The limit.** An append needs one write of one block and one sync. The old log was at that limit, so the fix may add neither.

| Option | Result |
|---|---|
| Pad each frame to 4 KiB | Not built. A ledger's frame of about 150 bytes would take 26 times its size, and a growing file would need an allocation every 16 appends instead of every 420. |
| Write a second copy of the partial block elsewhere | Not built. It needs two writes in turn. |
| Write the shared block to two adjacent offsets in turn; start a new block for a frame that does not fit | Chosen. One write of one block, and the other offset always holds every synced frame. |

The reader collects the valid frames of a segment by number, from either copy, so one reader serves both layouts. A gap below a valid frame is still corruption. Release 0.6.0 cannot read the gaps, so the layout starts at cluster version 6, with a new segment.

**Cost.** Bytes per frame over 4,000 appends to new segments (500 for the largest), with command sizes uniform within 50% of the mean:

| Mean command | Written, old | Written, new | Stored, old | Stored, new |
|---|---|---|---|---|
| 100 | 4,381 | 4,374 | 156 | 295 |
| 1,500 | 7,095 | 7,602 | 1,549 | 3,725 |
| 6,000 | 15,728 | 15,443 | 6,056 | 8,084 |
| 100,000 | 103,399 | 101,343 | 99,328 | 101,343 |

The time per append is unchanged. On an otherwise idle 32-core machine, five alternating runs of 25,000 appends of those sizes took 4.98 to 5.51 s before (median 5.38) and 5.00 to 5.75 s after (median 5.36).
For 100 bytes, an append took 161 to 190 µs before and 180 to 195 after.

**The simulator** now destroys half of the torn sectors of a partial power loss, within the range that was being written. With the packed layout, six tests in `tests/durability/test_raft_files.py` then fail.

**What remains.** A store's segments are appended through the page cache, which also rewrites a partial page. An accepted blob has a copy on another node, unless the cluster has one store. The simulator does not damage bytes outside a write's own range.

**A side effect.** The scenario `flip_bits_on_preferred_leader` waits for a repair after eight random flips per segment. With padding and second copies these often damaged no entry, and 7 of 15 seeds waited in vain. The random fault `corrupt_file` had lost the same power. A fixed flip in each segment's first frame repaired only the scenario, and hid damage behind a valid prefix. So `damage_file` now draws a byte of any frame, and flips it in each copy. All 15 seeds pass without the fixed flip.
