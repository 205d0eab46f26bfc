# K486: a revoked decline stayed in force after a lost lease

**Found by** a model testing the client. It ended with `is_complete=True` although records were neither done nor declined.

**Cause.** A failed recovery counted the declines of that moment as final, and `finish_task` then ignored all later marks.

**Fix.** The task keeps those records, and `finish_task` counts the ones that are still declined and queues the others.

**Tests.** `test_decline_in_a_lost_task_is_final_only_when_the_task_ends`.

**Cost.** None.
