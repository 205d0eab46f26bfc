# K512: a bad sector in `format` kept a store from loading

**Found by** a model testing the servers' disk errors.

**Cause.** The store rewrote a `format` file that was missing or failed its checksum, but retried one whose read failed, for ever.

**Fix.** The errors that count as damage for a blob now count for this file too. Others, such as `EACCES`, are still waited out.

**Test.** `tests/store/test_format_file.py`.
