# K137: Truncated files were read as complete

A model testing the client killed an Arrow writer between batches, and `train` exited with 0 after 400 of 1,000 records. A gzip file of
0 bytes got only a warning.

**Cause.** Arrow's end marker is optional, so pyarrow does not require it. An empty file was never given to the decompressor.

**Fix.** Both are errors unless the file has grown since the run started. A stream that was cut between batches has the same bytes as a complete one without
the marker, so it is refused, and the error gives the command that appends the marker.

The first fix accepted such a stream with `--format arrow`. A second model passed that option as the remedy for K136, and lost 20 of 30 records. The option also
covers every file of a source, so it cannot state that one of them is complete.

**Tests.** `test_truncated_files.py`, which runs that command. **Cost.** The stream of a writer that omits the marker, or is idle with its stream open, needs the marker, in a copy if it is still open.
