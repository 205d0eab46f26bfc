# K67: one member could take gigabytes of a server's memory

A model testing the protocol found three ways: polls for freed tags at distinct positions, cancelled long polls, and incomplete frames on many connections.

**Cause.** None of them counted against a limit.

**Fix.** A gateway caches at most 64 MiB of freed pages. The process that runs a forwarded request counts it against its member's 64 MiB until the handler ends. A member's incomplete frames may total 256 MiB per process.

**Tests.** `tests/gateway/test_freed_pages.py` and `tests/transport/test_member_limits.py`. **Cost.** A member past a limit gets retryable errors. With a full cache, a gateway reads a page again for each poll.
