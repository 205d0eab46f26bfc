# K513: a process could not start on a full disk

**Found by** a model testing the servers' disk errors. After a kill, the process failed to write its pid.

**Cause.** Reading a stale pid file truncated it, which freed its block. [K502](k502-pids-of-a-container.md)'s fix added a second file, whose write could fail too.

**Fix.** A stale pid is overwritten with 0 in place. A failure to record the pid namespace no longer ends the start.

**Cost.** Without that record, `down` cannot tell that the process runs in another container, as in 0.5.0. A pid file that never had a block still needs one.

**Tests.** `tests/node/test_pid_file.py`.
