# K238: an old record index that was copied over the open one gave wrong texts

A model testing the client copied a backup of the state directory over a running client's. A withdrawn text was trained under the tag of its replacement, which was then done and untrained.

**Cause.** Above 2 million records, a spooled record's checksum is read from the same file as its text, so the two agreed.

**Fix.** The client keeps each window's checksum in memory, and compares it with the stored one after it has read entries. A difference stops it with `CorruptionError`, and a restart rebuilds the index.

**Test.** `test_an_older_index_that_is_copied_over_the_open_one_yields_no_text`. **Cost.** For such sources, one read of 8 bytes per window that a read of records touches.
