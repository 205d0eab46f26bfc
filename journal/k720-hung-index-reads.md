# K720: a shard stopped while its leader's index reads hung

**Found by** a model testing the core, which blocked the reads of one registry whose index was not in the page cache. Its writes and syncs worked.
A member registered none of 20,000 records in 75 s, the leader stayed, and `status` reported a healthy cluster.

**Cause.** The self-check finds hung reads from two counts of `Disk`, and only the store's reads updated them.

**Fix.** The index's reads in worker threads update them too. The registry then reports `slow_disk` after 6 s, which moves its leaderships, and `status` names it.
The member of that case now finishes during the fault.

**Cost.** Two counters per batch of reads, not timed. A registry none of whose pending index reads completes for 6 s loses its leaderships for at least 20 s.

**Regression.** A model testing this fix found that a batch of up to 16,384 tags counted as one read. At 2 to 4 ms per read on all servers, the leaders reported hung reads in turn, and each handover discarded the batch.
Each group of at most 512 reads now counts as completed. A disk that needs over 6 s for one group still counts as hung, even if its peers are as slow.

**Test.** `test_reads_count_as_completed_before_their_batch_ends` and `test_hung_read_is_pending_on_the_disk_until_it_returns`. `test_exhausted_quota_and_hung_reads_are_reported_while_they_last` covers the report.
