# K217: rows that were valid in Parquet were invalid in its Dataset

**Found by** a model testing the client. With `skip_invalid`, a run ended normally with 50 of 100 records trained.

**Cause.** The file reader turns dates and decimals into strings, but a sequence passes them on as objects, which had no identity. A path such as `turns.0.value` did not index a NumPy array. A Dataset in the `arrow` format raised a bare `TypeError`.

**Fix.** Dates, decimals and arrays get the identity that they have in Parquet. The `arrow` and `polars` formats are refused with a remedy. No record that was valid changes its tag.

A model testing the fix found that timestamps were skipped as invalid too, and that NumPy's nanoseconds were tagged as integers, so 20 records were trained twice. Both are now refused.

**Tests.** `tests/sources/test_sequences.py`.

**Cost.** A sequence with a timestamp, or a decimal such as 3.80, in a selected field is now refused like the file, even with `skip_invalid`.
