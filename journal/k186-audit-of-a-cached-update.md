# K186: `audit` checked a fresh update in memory instead of on disk

`test_the_bytes_of_a_pending_update_are_checked` failed once: the audit passed although the update's only copy had been overwritten.

**Cause.** A store serves a small blob from memory for up to two passes of its collector, about 2 s, and did so for the audit too.

**Fix.** The operator's reads skip that cache. **Test.** `test_operator_reads_a_recent_blob_from_the_disk`. **Cost.** One more file read for each such blob.
