# K416: SQLite 3.26 could not export the ledger

**Found by** a model reviewing the servers. With the SQLite of RHEL 8, a wiped replica stayed empty, and each request for a snapshot
stopped an intact one.

**Cause.** The export used `VACUUM INTO`, which came with SQLite 3.27.

**Fix.** It uses SQLite's backup interface.

**Cost.** A snapshot includes the file's free pages. Sealing vacuums the file once they exceed 128 MiB.

**Tests.** `tests/ledger/test_database_errors.py` traces the statements of a copy. CI does not run SQLite 3.26 itself.
