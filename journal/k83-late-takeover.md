# K83: Takeover missed 30 s after an overflow or a change of leader

[Notices to holders](notices-to-holders.md) have removed the overflow, and with it the filter and the open case below.

The overflow was a documented limit, which a model that checked recorded histories reproduced: after 3 million claims expired on one shard, a third of a survivor's records stayed unclaimed.
A model testing the client found that takeover took 48 s after a change of leader.

**Causes.** Tags beyond the last 2 million were dropped without notice. And a new leader filtered its list from the start, one page per request, whatever position was asked for.
The gateway saw no progress, and waited 0.5 s for each of 98 pages.

**Fix.** The leader filters from the requested position. Tags that overflow go into a Bloom filter of 4 MiB, which is saved with the list and kept as long.
A reply says if it skips such tags. The client then looks up its queued records of that shard, and claims those that are unclaimed and in the filter.
Claiming all of them would have needed no filter, but would have put every member's whole corpus into the claim table at the worst moment.

A model testing that fix showed that a client with 42 million records on one shard was late even without an overflow: it searched its whole queue once per page of 16,384 freed tags.
Now polls only collect fingerprints, and one search, which first waits 0.1 s per million queued records, covers all that have arrived.

After an overflow that client was still late, with all 2,400 waiting records unclaimed at 42 s. It sent 670 MB of lookups, and neither polled nor searched meanwhile.
Now the lookups run beside the polls. A client whose tags on the shard are larger than the filter reads the filter (`ReadOverflowFilter`), and looks up only those that match: about 70,000 of 42 million.
A search reads the shared records first, and does not wait again for fingerprints that arrived during the previous one.
That case still took 31 to 35 s in three runs, because each iteration of the event loop ran a step of a search, so that a poll took seconds. With a pause of 20 ms after each step of a long search, it took 11 s,
and 9 s with the leader killed (one run each; the pause has no test). Its waiting records are the client's only shared ones, which is the easiest case.

**Tests.** `test_one_slow_search_covers_many_pages_of_freed_tags`, `tests/simulation/test_freed_tag_overflow.py`, and `tests/shard/test_freed_tags.py`.

**Cost.** A new request, two new reply fields, and a new trailing field in a shard's saved list; older files open unchanged. Overflow blocks the event loop for 0.12 s per million tags. Afterwards a replica holds up to 8 MiB more,
and each client transfers up to 4 MiB per shard, plus its matching tags. False positives, which grow with the overflow, are claimed early. A member can test a tag against the filter offline, which a lookup answered only online.

**Replaced.** Those searches took time in proportion to the queue: two or three passes, each of 6 to 10 s for 42 million records.
An [index by fingerprint](takeover-index.md) has replaced them, with their delay and pauses.

**Still open.** Beside a trainer that runs Python code, each overflowed shard's filter takes about 5 s to receive. `test_takeover_after_overflows_meets_its_deadline_beside_a_python_trainer` models that rate
in virtual time: two shards meet the 30 s, and eight do not.

Two small fixes were examined in isolation, and neither was built:

- **Compress the filter.** With random tags, zlib reduces its 4 MiB to 0.4 MiB after an overflow of 100,000 tags, 2.0 MiB after 1 million, and 3.6 MiB after 4 million. A large overflow would gain almost nothing.
- **Read TLS with fewer releases of the GIL.** A bare uvloop connection on loopback received 4 MiB in 0.07 to 0.42 s beside a thread that held the GIL for 20 ms at a time, and in 0.02 to 0.12 s without TLS (three runs each, on three busy cores).
  That does not reproduce the 5 s, so the [guess](takeover-index.md) of one wait per TLS record is still unconfirmed. The next step is a trace of `_fetch_filter` in `benchmarks/large_takeover.py`.
