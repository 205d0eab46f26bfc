# K215: a sequence was read by two threads at once

**Found by** a model testing the client. A dataset with line offsets into one open file ended every run with a false "the text has changed". A misread during tagging could also have given a row its neighbour's tag.

**Cause.** Tagging and training called `__getitem__` concurrently.

**Fix.** A lock around every read of the sequence.

**Test.** `test_dataset_with_one_open_file_is_read_by_one_thread_at_a_time`.

**Cost.** While tagging runs, a read for training can wait for a block of 1,024 rows. A default SQLite connection still raises its own error, since it allows only its creating thread.
