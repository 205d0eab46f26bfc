# K137: Truncated files were read as complete

A model testing the client killed an Arrow writer between batches, and `train` exited with 0 after 400 of 1,000 records. A gzip file of
0 bytes got only a warning.

**Cause.** Arrow's end marker is optional, so pyarrow does not require it. An empty file was never given to the decompressor.

**Fix.** Both are errors unless the file has grown since the run started. `--format arrow` accepts a stream without the marker.

**Tests.** `test_truncated_files.py`. **Cost.** A writer that omits the marker, or is idle with its stream open, needs that option.
