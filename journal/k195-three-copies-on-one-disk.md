# K195: With five servers on one disk, updates took the room for the next version

**Found by** a model reading the stores' code, and reproduced by the test below.

**Symptom.** On a short shared disk, the stores accepted a backlog of updates, and then refused the third copy of the next version for ever. Only that version frees the updates.

**Cause.** The limits on free space assumed two copies of a blob. With five servers, a blob now needs three.

**Fix.** Each limit is computed from the current topology's quorum, so it also follows a `node add` without a restart.

**Test.** `test_backlog_leaves_room_for_three_copies_of_the_next_version` in `tests/store/test_disk_space.py`.

**Cost.** With three copies, a store keeps up to one more version free, even on a disk of its own.
