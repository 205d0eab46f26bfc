# K180: `is_complete` was briefly true

A model testing the client read the statistics from another thread just after a decline, and saw a complete client that still had a trainable duplicate.

**Cause.** The fix of K33 counted the compared duplicates as skipped again before it subtracted the one that it queued.

**Fix.** The subtractions come first.

**Test.** `test_no_thread_can_see_a_complete_client_while_a_duplicate_is_untrained`. **Cost.** None.
