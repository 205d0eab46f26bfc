# K233: A store whose reads hung reported no defect

**Found by** a model checking histories under faults, as an untraced stall.

**Symptom.** While one server's reads hung and its writes worked, members had no update accepted for up to 14 s.

**Cause.** The disk's probe only writes and syncs. Each caller found the hang through its own timeout of 5 s, and the store's next reply ended the suspicion.
A `mean` task waits for the aggregator's reads and uploads and for its own download, so those timeouts could add up.

**Fix.** A store reports `slow_disk` if reads of blobs are pending and none completes during six consecutive fast probe syncs, about 3 s. A paused process or a full thread pool delays the probes too, and so does not count.
Reading the probe file back would only test the page cache.

**Test.** `test_store_whose_reads_hang_reports_a_defect` in `tests/simulation/test_gray_failures.py`.

**Cost.** Like any `slow_disk`, it moves the node's leaderships and members for at least 20 s.

**Measured** on a busy host. The longest gap between a member's updates, which includes a task of about 2 s, was 7.8 s in each of two faults before the fix, and 5.9, 2.9, 2.9 and 2.9 s after it;
during the last two the defect may still have been held. A first version missed the reads of partial uploads, and had a gap of 11.1 s.

A model testing the fix found that `status` stayed healthy meanwhile. It now names the store.
