# K591: uploads stayed at a hung disk beside a drained store

**Found by** a model testing the history of earlier fixes. One of three servers was drained, another's disk hung, and the drained store was paused for 7 s. Up to all 16 members then had no update accepted until the drain was cancelled.

**Cause.** [K407](k407-uploads-queued-at-hung-disk.md)'s fix ends a call to a suspect store once another suspect has recovered. A drained store works but stays suspect, and the hung store confirmed its queued calls for ever.

**Fix.** A store stops confirming its queued calls once a sync has hung for 10 s and it reports a slow disk. They time out, whatever the caller knows about the other stores, and the caller tries the next one.
If the other disks are as slow, it reports none, and the calls keep their queue positions.

**A failed attempt.** The first version stopped only the members' queue. The real case still failed, because the stuck calls were another store's, which have their own.

**Cost.** A call to a store whose disk has just hung can wait 10 s plus its timeout. A store compares itself with the median of up to four others, so it keeps its queue if half of those hang too.
Each comparison draws other stores, so that lasts only while a majority of the responding stores hang. In the test's simulation, the calls timed out with two or three of six hung, and stayed with four.

**Test.** `test_queued_call_leaves_a_hung_disk_unless_all_disks_are_as_slow`.
