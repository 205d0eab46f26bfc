# K80: Equally slow disks caused election storms

Known from the simulator, and reproduced by a model that checked recorded histories: with every sync at 0.1 to 1.4 s, there were 36 and 44 elections in 45 s.

**Cause.** A leader handed over when its write took 1 s and any follower was ahead. Among equally slow disks some follower often is. Each handover could then run into [K73](k73-late-votes.md).

**Fix.** The write must take 1 s more than four times the usual duration. That is the longer of the leader's last eight writes, and of the time that a follower needed to get ahead.
A disk that is steadily slower than the others is still the self-check's `slow_disk`.

The new test showed another fault: with followers' writes at 0.5 s, a handover under load always timed out after 1 s, before its target had the whole log. Its timeout now allows for two writes.

**Tests.** `tests/raft/test_slow_disks.py`, and the overload scenario of `tests/simulation/test_gray_failures.py`. That had been eased to 0.15 s per sync after it failed.
It has 0.26 s again, with seeds 0 to 9, of which eight failed before the fix.
Two runs of the original case then had 0 and 2 elections; the second shared its cores with other tests.

**Cost.** If a log write hangs while the probe's syncs succeed, a leader on a loaded disk hands over later: after 3 s instead of 1 s where writes take 0.5 s.
On slow disks a failed handover refuses proposals for up to 3 s instead of 1 s.
