# K213: the dashboard showed an outage on a busy host

**Found by** a model reviewing the fix of the same fault in `status`. The test below reproduced it.

**Cause.** Each sample opened new connections. If the handshakes outlasted the poll's timeout, every process counted as down, in every sample.

**Fix.** It keeps its connections until `cluster.toml` changes, as `up` does.

**Test.** `test_handshakes_that_outlast_a_poll_are_no_outage`.

**Cost.** One idle connection to each process.
