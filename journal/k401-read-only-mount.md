# K401: a read-only mount was taken for damage

**Found by** a model testing the servers. Two servers started on read-only mounts, which were then remounted as writable. At the next
checkpoint both moved their intact ledgers aside, and the override kept 1,939 of 1,977 confirmed updates.

**Cause.** SQLite keeps a file read-only if it was opened that way. `translate_errors` took `SQLITE_READONLY` on a writable file for a
damaged header, without reading the header.

**Fix.** It reads the header's write version, and reports damage only if that is above 2. Otherwise the replica restarts from its disk,
which opens the file anew.

**Cost.** Such a replica restarts once, at its first checkpoint.

**Tests.** `tests/ledger/test_database_errors.py` has the read-only connection and the damaged header.
