# K71: concurrent requests passed the session quota

A model testing the protocol opened 10,000 sessions at once under a quota of 4,096.

**Cause.** The leader counted only the sessions that had been applied. **Fix.** It also counts the member's unanswered openings.
The first version counted each repeat of one opening too, and refused them; `test_requests_that_exceed_one_log_entry_wait_for_the_next_tick` showed that.

**Test.** `test_concurrent_openings_count_toward_the_quota`. **Cost.** None.
