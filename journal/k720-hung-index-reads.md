# K720: a shard stopped while its leader's index reads hung

**Found by** a model testing the core, which blocked the reads of one registry whose index was not in the page cache. Its writes and syncs worked.
A member registered none of 20,000 records in 75 s, the leader stayed, and `status` reported a healthy cluster.

**Cause.** The self-check finds hung reads from two counts of `Disk`, and only the store's reads updated them.

**Fix.** The index's reads in worker threads update them too. The registry then reports `slow_disk` after 6 s, which moves its leaderships, and `status` names it.
The member of that case now finishes during the fault.

**Cost.** Two counters per batch of reads, not timed. A registry none of whose pending index reads completes for 6 s loses its leaderships for at least 20 s.

**Test.** `test_hung_read_is_pending_on_the_disk_until_it_returns`. `test_exhausted_quota_and_hung_reads_are_reported_while_they_last` covers the report.
