# K13: a reused `update_id` was confirmed and dropped

**Found by** a model testing the protocol. A session's second update, with other tags and bytes under the id of its first, was answered
`accepted`. None of its tags was done, and the model lacked it.

**Cause.** The ledger took any request with a known id for a retry.

**Fix.** Before the leader returns an accepting verdict, it compares the request with the accepted entry: the digest, the record count and,
while the session is open, that every claim is among its accepted ones. A mismatch fails with `invalid_input`. The state machine is unchanged.
After the session's end its ranges are gone, so only the digest and the count are compared. A reused id of a refused outlier still gets
that refusal, which confirms nothing.

**Test.** `tests/simulation/test_reused_update_ids.py`.

**Cost.** One lookup per update, and one comparison per shard in it.
