# K75: A bad sector on a leader blocked members or killed the process

Found by a model testing the core, with one block of a run file that read as `EIO`.

**Causes.** The handlers of requests and of the audit reported only `CorruptionError` to the replica. A read error failed the same request for ever, and no repair began.
And after 8,192 hits in the page cache, only one read in 64 was tested for residency. The others could fault on the mapping, where a read error is SIGBUS.

**Fix.** Both handlers use the supervisor's definition of damage. A missing file restarts the replica, and an error from a state machine that has been replaced meanwhile
is not held against its successor. Every mapped read is tested with `mincore`, so uncached blocks always go through `pread`.

**What remains.** The kernel could evict a page between the test and the read. If that page's sector is bad too, the process still dies, and after its restart the same lookup starts the repair.

**Tests.** `tests/simulation/test_disk_errors.py` and `test_single_uncached_extent_is_found_after_any_number_of_hits`.

**Cost.** One system call per cached bucket that a lookup reads, which took 0.6 µs in a microbenchmark.
