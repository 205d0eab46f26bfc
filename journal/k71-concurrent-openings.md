# K71: concurrent requests passed the session quota

A model testing the protocol opened 10,000 sessions at once under a quota of 4,096.

**Cause.** The leader counted only the sessions that had been applied. **Fix.** It also counts the member's unanswered openings.

**Test.** `test_concurrent_openings_count_toward_the_quota`. **Cost.** Near the quota, a repeated opening counts twice for a moment, and is refused with a retry.
