# K205: A rewritten `text-file` was skipped

A model testing the client suspected it from the code, and a test reproduced it: a file that was rewritten longer between the start and its tagging had no record in that run, although docs/sources.md says that it is read whole.

**Cause.** Other formats tell a rewrite from an append by a digest of the file's last bytes. A `text-file` had none, so any growth counted as a write in progress.

**Fix.** A `text-file` that changed within an hour before the start gets the digest. Any change of a file without a digest is a rewrite. That includes Parquet, whose check for concatenated files covered only the starting length.

**Tests.** The last two of `tests/sources/test_replaced_files.py`.

**Cost.** The start reads up to 4 KiB of each recently changed `text-file`.
