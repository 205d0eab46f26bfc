# K412: a repeated opening overstated its lease

Found by a model testing histories.

**How it showed.** After a lost reply and a raised lease, a session expired while its client believed in the longer lease, and
trained done records.

**Cause.** The repeat reported the current lease, but kept the session's deadline.

**Fix.** It reports the lease of the opening. Only the reply changes, so replicas of all releases keep the same state.

**Failed attempts.** None. **Cost.** None.

**Tests.** `tests/ledger/test_repeated_opening.py`.
