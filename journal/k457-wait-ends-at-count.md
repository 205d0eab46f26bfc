# K457: the wait for repeated exclusions ended at a count

Found by a model testing exclusions.

**Symptom.** A next or restored run started to train before a member had repeated its last list, and trained that list's records. A quota that was raised after the backup, a stricter normalization or a new list sufficed.

**Cause.** The ledger's leader ended the wait once the member's total reached `awaited_record_count`. Equal counts do not show that the lists are equal.

**Fix.** Only `FinishExclusion` with `is_complete`, or a lift, ends the wait. The leader checks this before it proposes, so the log's meaning is unchanged. The count remains as a hint, and the report's `is_awaited` tells whether the run still waits. No other fix was tried.

**Cost.** Every awaited member must pass `--complete`. A ledger leader of release 0.5.0 still ends the wait at the count.

**Tests.** `test_no_session_opens_until_the_awaited_exclusions_are_complete` and `test_exclusions_survive_a_restore_and_gate_the_next_run`.
