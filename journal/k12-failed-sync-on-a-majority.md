# K12: one failed sync on a majority stopped the group

**Found by** a model testing durability. One `fdatasync` of each log returned `EIO`. Every replica moved its intact data to
`damaged/` and waited for the others. `status` said that every copy was lost, and `force-recovery` found nothing to do.

**Cause.** An I/O error was treated like a failed checksum, and nothing ever read `damaged/` again. With every replica
damaged, none knew a membership, so recovery did not even reach the phase that means "the peers may lack entries".

**Fix.** The repair still starts at once, and the `repair` file records whether its cause was only an I/O error. If
the peers cannot cover the log that was moved aside, such a replica moves it back, and opens it with the usual checks.
SQLite's failed writes and syncs count as I/O errors. After a failed checksum the group still waits, but `status` names
`damaged/`, and `force-recovery` covers that wait.

Any replica that reopens its log after an I/O error, a sole voter too, first rewrites the last segment. Linux marks pages
clean after a failed sync, so a frame could be readable without being durable.

A model testing histories then found two more faults. SQLite reports `EIO` on a read as a damaged database, so 5 s of read errors across a checkpoint still ended a run.
Such errors now count as I/O errors; a majority whose databases are really malformed keeps reopening them, like a sole voter. And the thread that opened the empty index outlived its cancellation,
and deleted the run files that had been moved back. The cancellation now waits for it. `tests/raft/test_reopening.py` shows both.

Repeating only the failed log write was considered. It would not cover a failed checkpoint or read.

**Tests.** `test_majority_reopens_its_intact_data_after_an_io_error` and `test_frame_is_written_again_after_its_sync_failed`
in `tests/raft/test_host.py`. The first attempt missed the case in which every replica is damaged; the first test showed that.

**Cost.** One segment of about 16 MiB is rewritten after an I/O error. The `repair` file has one more field, with a default.
