# K103: a damaged inode stopped a store, and `status` missed failing disks

**Found by** a model testing durability. One zeroed inode made a store repeat its scan for ever. With failing or hung syncs on two stores, or on
both key nodes, nothing was trained and `status` was healthy.

**Cause.** Start-up opened each file outside the handling of lost data, which also lacked `EUCLEAN` and `EBADMSG`. The disk probe counted an
error as 0 s, and reported only probes that had ended.

**Fix.** A file that cannot be opened is suspect (K1): the store starts without it and repairs its blobs. One that cannot be unlinked does not block other
deletions. Every process sets `is_disk_failing` while its probe fails or has run for 10 s, and `status` names it.

**Tests.** `test_damaged_inode_blocks_neither_the_start_nor_later_deletions` in `tests/store/test_read_errors.py`, and `tests/simulation/test_failing_disks.py`.

**Cost.** None.
