# K264: a second disk error just after a repair deleted acknowledged entries

A model reading the consensus code suspected it. A test with injected disk errors reproduced the loss of one replica's copy; it was not tried on separate processes.

**Cause.** A replica acknowledged entries as soon as its recovery ended, and deleted `repair` concurrently. While that file exists, `quarantine_data` deletes the new log and keeps the first damage position.

**Fix.** The replica defers its consensus messages from the end of the recovery until the deletion of `repair` is synced. A flag in the supervisor would not survive a crash in that interval.

**Test.** `test_second_disk_error_before_the_repair_file_is_deleted_keeps_acknowledged_entries`. **Cost.** A repaired replica answers one directory sync later.

**Later.** The deferred messages had no bound while `repair` could not be deleted. They are dropped now, like lost ones, and the peers repeat their requests.
