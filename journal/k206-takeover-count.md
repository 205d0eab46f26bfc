# K206: `taken_over_record_count` was too high

A model checking the tests saw 2,001 for 2,000 freed records, in a client with 15 million. `test_record_with_the_fingerprint_of_a_freed_one_does_not_count_as_taken_over` reproduces such a count.

**Cause.** The client counted what it wins after a hint. A hint names a tag by 32 bits, or after an overflow by a Bloom filter, so some records match that nobody had claimed. They are trained once, only earlier.
With 42 million records and a million overflowed tags, the filter matched about 67,000.

| Option | Why not, or why |
|---|---|
| Whole tags in the hints | Every member would learn other members' tags, for four times the traffic, and an overflow would still be inexact. |
| Count only records that the client had found contested | Exact, but it omits most takeovers of a busy client. |
| **The shard confirms, in its answer to the claim** | Chosen. The member learns something only about tags that it has just won. |

**Fix.** A claim that follows a notice sets `report_takeovers`, and the answer lists the offsets of the won tags that an expiry had freed. Other claims do no extra work.
The leader keeps the first 64 bits of each freed tag in sorted runs for at least the list's 2 minutes (`shard/freed_set.py`). An earlier version of this file called an exact count impossible after an overflow,
since the shard's memory must stay bounded. That was wrong: 8 bytes per tag are half of what the same replica needed a moment before, for the open claim.

The set also removes the Bloom filter's false positives from `freed_flags`, for 0.4.0 members too, so those records are no longer claimed before their turn.

**Limits.** The set is not saved, so no format changes. It holds 16.8 million tags (128 MiB), and after a restart only those of the saved list. A takeover that it cannot confirm is not counted, and while it lacks tags,
`freed_flags` falls back to the filter, so P4 does not depend on it. A 0.4.0 shard sends no such field, and the client then counts as before.

**Tests.** The one above, and `test_saturated_filter_makes_no_other_tag_count_as_freed`.
Both limits are expected failures: the capacity in `tests/client/test_known_client_bugs.py`, and the restart in `tests/shard/test_known_shard_bugs.py`.
