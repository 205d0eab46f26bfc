# K521: JSON with a zero-filled block was trained

**Found by** a model testing the client. One record joined two texts with 4,096 NULs, and 16 of 300 texts were missing.

**Cause.** JSON strings may have raw control characters, and the check of K496 covered only tables.

**Fix.** A JSON record with 128 raw NULs in a row is invalid. Later records are not affected, so `skip_invalid` skips it.

**Tests.** `test_zero_filled_sector_in_json_is_invalid` in `tests/sources/test_misread_structure.py`.

**Cost.** None for valid JSON, because only the lenient decoder checks.
