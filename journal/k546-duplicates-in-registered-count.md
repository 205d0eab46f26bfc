# K546: a member's duplicates counted as distinct registered records

**Found by** a model testing the dashboard. A file had each of 3,000 records three times. The page showed about 4,600 distinct records, a time left of over twice the truth, and ended on "waiting" instead of "finished". Training was exact.

**Cause.** The shard's leader counted each copy within one request as first seen.

**Fix.** It counts adjacent copies once; the client sorts each request. The count is part of the log entry, so replicas of any release agree. What a run has already counted stays.

**Cost.** Two comparisons per new tag.

**Test.** `test_duplicates_in_one_request_count_as_one_registered_tag` in `tests/shard/test_sharing_hints.py`.
