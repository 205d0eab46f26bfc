# K209: In a race for hot tags, a takeover waited behind the client's own claims

It was suspected from the code that the limit on losing members delays their takeovers. It does: beside 200 members that lost claims all the time, an idle client with 800,000 contested records took over 2,000 others after 47 s
(23 s beside 100; one run each, with everything on three cores).

**Cause.** An idle client claims its contested records again after 8 s, since a tag may be done long before its claim ends. It stopped watching them and queued them all at once, so a record that was freed meanwhile waited for its turn.
The claims ahead of it lost, and so ran as bulk work.

**Fix.** The client queues them in batches of a sixteenth, or of 16,384 if that is more, as the queue empties. The others stay watched. The same case then took 5 s.

**Test.** `test_takeover_does_not_wait_for_the_recheck_of_all_contested_records`.

**Cost.** Each batch reads the shard's contested records. A takeover can still wait behind about two batches.
