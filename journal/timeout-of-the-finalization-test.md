# The test of kills during the finalization is slow under load

**Found by** a run of `test_counts_are_exact_after_kills_during_the_upgrade_and_its_finalization` on a loaded machine. It failed once, and its log was lost. Later runs took up to 273 s of the timeout of 300 s.

**Method.** A pytest plugin timed each line of the test, and sampled each process's CPU time and run queue time in `/proc/PID/schedstat`. All runs had 3 cores, which other jobs also used.

| Run | Total, s | Waits for health after restarts, s | Traced restarts, until the `starting` line: total (CPU, run queue), s | From there to health, s |
|---|---|---|---|---|
| Empty kernel caches | 201 | Not summed | Not sampled | Not sampled |
| One test | 158 | 92 | 64 (31, 33) | 9 |
| One test, with bytecode files | 123 | 70 | 51 (21, 27) | 6 |
| Two at once | 200, 211 | 107, 112 | 72 (32, 40), 83 (33, 52) | 13, 12 |
| Four at once | All time out | 169 to 181 | 150 to 164 (30 to 31, 121 to 134) | 14 to 23 |

**Cause of the time.** The test restarts a node 12 times in sequence. Each restart starts a supervisor and then its processes, which takes 2.5 to 4 s of CPU time, and under load several times that in the run queue.
A run needs about 200 s of CPU time. Empty kernel caches added about 40 s, since a registry of each release compiles before it starts.
With `PYTHONDONTWRITEBYTECODE`, which all runs had, each process of the editable install compiles its modules again. `python -m compileall src` saved about a third of each restart's CPU time.

**No stall was found.** CPU time and run queue time explain the restarts to within 6%. From the `starting` line to health took at most 2.6 s, and 5.3 s with four tests at once.
Those four failed only by the timeout, in the restarts after the interrupted finalization. Two restarts of `server-3` in each run were not traced, because the test replaces that node's logs.

**Fix.** None; the test and its limits are unchanged. The timeout is the likely cause of the first failure, but without its log that is not proven.
