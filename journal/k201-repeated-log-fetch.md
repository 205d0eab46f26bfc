# K201: A log fetch on a slow link repeated its data

**Found by** a model reading the code after [K88](k88-snapshots-on-a-slow-link.md). In a scripted group whose link needs 1.5 s per entry, the donor sent 38 copies in 15 s, for a log that lacked five entries.

**Cause.** Without a leader, a recovering replica repeated its `FetchRequest` every 0.4 s. Each copy of the answer delayed the next request's, which was then repeated more often.

**Fix.** After the timeout it sends a probe with the request's number, whose answer has no entries. A connection keeps its order, so the request is repeated only if that answer arrives first.

**Tests.** `tests/raft/test_log_fetch.py`.

**Cost.** One more round trip after a lost message. Both fetch messages have one more field, in Raft payload 4.
