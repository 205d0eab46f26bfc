# K59: A flipped bit in an Arrow file crashed the client

Found by a model testing the sources. The client ended with SIGSEGV or SystemError. Flipping bits of a Parquet file then gave SIGABRT.

**Cause.** pyarrow's IPC reader does not validate offsets and indexes. Its accessor for a Parquet column chunk, which the check for
concatenated files used, lets a C++ exception escape.

**Fix.** Every Arrow batch is validated in full before it is converted. String columns are validated as binary, so that bad UTF-8 stays
an invalid record. The check for concatenation searches the whole file without that accessor, and a Parquet file's rows are
compared with its footer's count. Without a checksum, a flip that leaves a file valid cannot be detected.

**Test.** `tests/sources/test_corrupt_files.py::test_no_flipped_bit_in_a_columnar_file_crashes_the_process`.

**Cost.** One sequential read of each Parquet or Arrow IPC file before its first record, and one pass over each batch's offsets.

**Regression.** A model reviewing the fix found that full validation refused a whole file for one harmless value: a `date64` with a
time of day, a decimal beyond its precision, or nested text that is not UTF-8. A column that fails is now validated again as binary
values (`test_an_invalid_arrow_value_is_not_a_corrupt_file`). Unions, list views, run-end encodings and extension types stay strict.
