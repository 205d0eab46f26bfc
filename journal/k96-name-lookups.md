# K96: slow name lookups blocked all new connections

A model testing long runs found it, with a dead first name server, and with lookups of a dead machine that timed out.

**Cause.** The lookup counted against the 5 s of a connection attempt, which is also glibc's wait for one name server. Each attempt queued another lookup in a small thread pool.

**Fix.** One lookup per host runs in its own thread, outside that timeout. After 0.25 s, or a failure, a connection uses the host's previous addresses. Operator commands wait for half of the hosts' lookups before their own timeouts start.

**Tests.** `tests/transport/test_resolver.py`. **Cost.** An attempt through a silent proxy takes 15 s instead of 5 s, because it includes lookups.
