# K52: A corrupt compressed file was trained

Found by a model testing the sources. After one flipped bit in a gzip file, over 500,000 records were trained, many of them
garbled, before the CRC error.

**Cause.** A checksum follows its data, and windows were released while the file was being read.

**Fix.** `FileContent.verify_checksums` decompresses each file just before its first record, in all four compressions. Stopping
the client interrupts it. Parquet's checksums were already verified before each page's records.

**Tests** (in `tests/sources` unless a path is given).
`test_corrupt_files.py::test_a_checksum_is_verified_before_the_first_record`.

**Cost.** One more decompression per parsed file, which delays its first record. A cached file costs nothing.
