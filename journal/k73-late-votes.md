# K73: No leader with one dead server and one slow disk

Found by a model that checked recorded histories. With one of three servers dead and another's syncs at 1.5 s or more, the ledger and half of the shards never had a leader.

**Cause.** A vote leaves once its term is durable. By then the candidate had timed out and begun a pre-vote, so it ignored real votes. The answer to that pre-vote also replaced
the vote in the voter's queue. The candidate then raised the term, which needed another sync.

**Fix.** An election stays open, beside later pre-votes, until the term changes, a leader is heard, or the replica cannot lead. The restart fence discards its votes as before.
The answer to a pre-vote replaces no waiting vote. A voter refuses pre-votes during the sync of its vote and, if that was slow, for two ticks more; otherwise a third voter
could depose the new leader at once. I did not double the timeout, because each failed term would still cost a sync.

**Attempt that failed.** Ignoring all pre-votes during the sync of a term also dropped the one that had raised the term.

**Test.** `tests/raft/test_slow_disks.py` elects with writes of 1.5 to 10 s, for three and five voters. All seven combinations failed before.

**Cost.** No format or message changes. A candidate that has timed out sends two requests per tick instead of one.
