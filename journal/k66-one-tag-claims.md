# K66: claims of one tag each caused elections

A model testing the protocol saw 5 to 7 elections within 46,000 such claims of one session.

**Cause.** Every claim built an array of all of its session's open claims.

**Fix.** The session keeps that array with spare rows. It is rebuilt when full, and after an update has ended claims.

**Tests.** `tests/shard/test_session_tail.py`. **Cost.** Up to 32 bytes per open claim at the leader.
