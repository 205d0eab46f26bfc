# K572: a late `node drain --cancel` ended a later drain

**Found by** a model testing earlier fixes. The cancel's request was retransmitted 24 s after a later `node drain` had called the node safe to stop.

**Cause.** Both commands had read the same `drain_sequence`, and the process assumed that of two equal numbers the cancel is the later one.

**Fix.** The first request with a number applies. A later one that disagrees gets `ConflictError`, so a command that still runs reads the number again and repeats its request, and one that has ended changes nothing.

**Cost.** Two more round trips after a conflict.

**Test.** `test_delayed_drain_request_does_not_override_a_later_command`.
