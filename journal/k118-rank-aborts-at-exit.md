# K118: A rank of `DistributedClient` could abort at its exit

It showed as an occasional failure of `tests/integrations/test_distributed.py` in CI, after all of the rank's work.

**Cause.** The client never destroyed its Gloo group. A thread of that group that frees a tensor while the interpreter exits aborts the process.

**Fix.** Leaving the client's `with` block destroys the group, which joins its threads.

**Test.** `tests/integrations/distributed_member.py` checks that the group's threads end with the client.

**Cost.** None.
