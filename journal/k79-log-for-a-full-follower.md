# K79: One full disk stopped all uploads

Found by a model that followed up earlier leads. With one follower's disk full and 1.5 GiB free on the others, no update was accepted after the first 60.

**Cause.** The full follower kept answering, so its leaders kept up to 16 GiB of log each, whatever their own free space. Their node's store then refused uploads.

**Fix.** Each second a process divides the space that is free beyond the store's reserve among the groups that it leads, and none keeps more than its share for a follower.
The reserve follows from the store's settings and the model's size. Compaction used to wait for the log to grow, which it does not while members wait for uploads.
Now a log that exceeds its share starts a checkpoint if that frees over four segments. The same holds for a follower that is dead or slow.

**Test.** `test_leader_frees_the_log_of_a_lagging_follower_when_its_own_disk_fills`.

**Cost.** With little free space, a lagging follower needs a snapshot sooner.
