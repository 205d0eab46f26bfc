# K54: Appends trained half a line, ended the run or slowed it

Found by a model testing the sources. A fragment of an appended line was trained; a half-written gzip member made unchanged
records look edited; two appended rows per second cut 3,000 records/s to 12.

**Cause.** Tagging read to the current end of the file. Every change of its signature caused a whole parse, which lost its last
block at an error.

**Fix.** `FileContent` limits every parser to the starting length, and drops an incomplete last record or member only if the file
has grown. `Rescan` parses the starting length once and keeps digests of its stored bytes in segments of 256 KiB. After a further
change, only the segments around a batch's records are compared. Trusting growth of the same inode was rejected: a rewrite in
place looks the same.

**Tests** (in `tests/sources` unless a path is given). `test_appends.py`.

**Cost.** One parse at the first change, then about 2 MiB of hashing per change and per block that a batch touches; 16 bytes per
record of a changed file instead of 8.

**Regression.** A model reviewing the fix inserted records into files that had not been parsed yet. They were cut at their starting
length: of 1,000 unchanged records, 692 were trained from JSON Lines and none from gzip. Opening a source now hashes the last 4 KiB
of each file, and a file in which those bytes differ is read whole (`test_replaced_files.py`). That costs one read per file at every
start, except for Parquet and `text-file`.
