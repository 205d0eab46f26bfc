# K131: one read-only node directory failed the operator's commands

A model testing the operator's tools made one node's directory read-only. `status`, `member revoke`, `model export` and `down` all failed, while the cluster served.

**Cause.** Reading a pid file opened it for writing, to empty a stale one.

**Fix.** It is opened for reading, and emptied only where that is possible.

**Test.** `tests/node/test_pid_file.py`. **Cost.** None.
