# K65: fragmented ranges stalled every registry

A model testing the protocol sent 250 overlapping updates in a session with 3.9 million accepted ranges. Others waited 22 to 37 s, and the next start replayed the stall.

**Cause.** Every update copied and sorted all of the session's ranges.

**Fix.** Overlap and containment use binary searches, and a merge inserts without sorting. The results are the same bytes, so old logs replay alike. An update that does not overlap still copies the session's ranges, whose number has no limit.

**Tests.** `tests/ledger/test_ranges.py`. **Cost.** None known.
