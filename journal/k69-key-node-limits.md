# K69: a replaced key node lost its counts and limits (and K128)

A model following up earlier testers' leads tagged 20,000 records past an exhausted limit after `node replace`. One testing the operator's tools found that the next run reverted a limit in `node.toml` to the machines file's (K128).

**Cause.** Replacement wrote an empty directory from the plan. An import let the target's limit win, and read only the first source.

**Fix.** A replaced key node imports from its old local directory if that has its data, and otherwise refuses to start, as in the next run. An import takes the limits of the source with the same name, or else the lowest. On one host, a limit that was changed in the new run's settings stays; `key import-usage` prints each limit that it changes.

A key node that moved through `node add` and `node remove` still started from zero. Now no key node joins a run without counts. On one host, `node add` gives it each member's highest count and the lowest
limits of the others. Elsewhere it waits for `key import-usage`, which now reads a running node of the same run: the only key node cannot be removed before its successor serves. What the old node evaluates afterwards
is within its own quota, and a second import raises the new node's counts to its final ones.

**Tests.** `tests/cluster/test_key_usage.py`. **Cost.** Adding a key node no longer gives members a fresh quota. After a key node's disk is destroyed, its operator must delete a marker file to count from zero.
