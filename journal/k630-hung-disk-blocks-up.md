# K630: a hung disk blocked `up` and its supervisor

**Found by** a model testing [K570](k570-failed-disk-blocks-up.md)'s fix, which caused it. `up --detach` ignored its timeout, and a foreground `up` restarted no process and ignored SIGTERM.

**Cause.** The launcher synced every local data directory on its event loop.

**Fix.** It probes only the processes that it waits for, in a daemon thread with a timeout, and syncs only for one that has exited. A probe that times out shows no failure, since a busy disk looks the same.

**What remains.** A process that starts on a hung disk is awaited until the timeout of `up`, as in 0.5.0 (K661). `up --detach` then fails although the others serve.
The expected failure is `test_start_does_not_wait_for_a_process_that_starts_on_a_hung_disk`.

**Test.** `test_hung_sync_does_not_block_the_wait_for_a_cluster`.
