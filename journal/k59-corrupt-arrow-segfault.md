# K59: A flipped bit in an Arrow file crashed the client

Found by a model testing the sources. The client ended with SIGSEGV or SystemError.

**Cause.** pyarrow's IPC reader does not validate offsets and indexes.

**Fix.** Every batch is validated in full before it is converted. String columns are validated as binary, so that bad UTF-8 stays
an invalid record. The format has no checksum, so a flip that leaves it valid cannot be detected.

**Tests** (in `tests/sources` unless a path is given).
`test_corrupt_files.py::test_no_flipped_bit_in_an_arrow_file_crashes_the_process`.

**Cost.** One pass over each batch's offsets.
