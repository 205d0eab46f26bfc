# K65: fragmented ranges stalled every registry

A model testing the protocol sent 250 overlapping updates in a session with 3.9 million accepted ranges. Others waited 22 to 37 s, and the next start replayed the stall.

**Cause.** Every update copied and sorted all of the session's ranges.

**Fix.** Overlap and containment use binary searches, and a merge inserts without sorting. The results are the same bytes, so old logs replay alike.
From rule version 4, a set above 128 KiB is kept in chunks, and a merge copies only those that it changes. Separate sets in the order of acceptance made a large interleaved update slower: 145 ms instead of 41.

**Tests.** `tests/ledger/test_ranges.py`. **Cost.** None known.
