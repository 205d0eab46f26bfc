# K183: a store whose reads hung stopped the members that uploaded to it

A model recording histories under disk faults found it. With hung reads of one store's blobs, one to three of six members had no update accepted in 60 s.

**Cause.** Replication read its chunk back without a timeout, and the store answered every query with "complete, no receipts yet".

**Fix.** Such a read times out after 5 s, and the uploader gets a refusal. The replications that queued behind it fail with it. The timeout doubles
while reads complete late, so uploads still finish if all disks are that slow. An uploader also took each unchanged reply for progress, which forbade
a restart at another store; now only a new offset counts.

**Tests.** `test_upload_leaves_a_store_whose_reads_hang`, and `test_upload_completes_if_every_read_outlasts_the_initial_timeout` for slow disks.
Both pass without the doubling, the failure of queued reads or the uploader's rule, so `tests/store/test_read_timeout.py` and `tests/transport/test_uploads.py` check those.

**Cost.** An upload that starts at that store loses about 5 s, and may be sent twice. `status` does not report hung reads.
