# K75: A bad sector on a leader blocked members or killed the process

Found by a model testing the core, with one block of a run file that read as `EIO`.

**Causes.** The handlers of requests and of the audit reported only `CorruptionError` to the replica. A read error failed the same request for ever, and no repair began.
And after 8,192 hits in the page cache, only one read in 64 was tested for residency. The others could fault on the mapping, where a read error is SIGBUS.

**Fix.** Both handlers use the supervisor's definition of damage. A missing file restarts the replica, and an error from a state machine that has been replaced meanwhile
is not held against its successor. Every bucket and filter line is read with `pread`. The mapping serves only `mincore`, which keeps uncached reads off the event loop.

A first fix still read cached pages through the mapping, so a page that was evicted after its test could raise SIGBUS.

**Tests.** `tests/simulation/test_disk_errors.py` and `test_unreadable_page_that_is_evicted_after_its_residency_test_raises_an_error`.

**Cost.** Two system calls per cached bucket. `mincore` took 0.6 µs in a microbenchmark. With `pread`, the lookup of a done tag among 4 million went from 1.2 to 1.6 µs
(4.3 µs in the pass that faulted the pages in) to 1.8 to 1.9 µs. That of a new tag stayed at 0.06 µs.
Batches now share those calls, and the kernel copies cached buckets from the mapping ([mass-join-cost.md](mass-join-cost.md)).
