# K38: One member's stated work or task size skewed the others' shares

**Found by** a model testing the wire protocol.

**Symptom.** One update stated 2³² − 1 tokens. Ten rounds after its member's revocation, equal tasks had shares from 0.0003 to 1. A member that reported at most 100,000 records and
trained 300 got 0.94 among five.

**Cause.** Stated work entered a run-long mean unchecked. The fraction of a reported task that is really trained was pooled over all members.

**Fix.**

| Rule | Why |
|---|---|
| Work counts as at most 64 times the other members' median | The quality table has honest tasks of 32 times. A refusal would lock out such members, whereas the limit barely changes a share that is already near 1. |
| Implausible work is ignored, and the update weighted by its records | A wrapped counter or a sum of token ids then costs the others nothing, even as the run's first update. |
| Reduced work stays out of the run's mean, and a revocation removes the member's part | No lasting effect. |
| After a task that stopped early, a member's tasks count as at most its largest update | Its bound says little. |
| The pooled fraction leaves out the update's own member, and cannot shrink tasks below the mean update | This covers each member's first task. |

**What remains.** The ledger cannot tell a plausible overstatement from long records. While such a member trains, it weighs as much as up to 64 others. Until a member's first update,
its large bound makes the others' tasks count up to fourfold, as before.

No rule can remove this. Take one member with 300 records of 5,000 tokens, and another with 300 of 100 that states fifty times as many. A tag has a fixed size, and a loss that is averaged over tokens
gives a delta of the same size, so both can send the same requests; a slower machine even makes their times equal. The guide defines work as the stated tokens, so the first must get fifty times the weight,
and then so does the second. The client cannot decide either, since prompts, windows and epochs make more tokens than a text has bytes. `--work-unit records` uses only verified numbers.

**Tests.** `test_implausible_work_is_weighted_by_its_records` and the next four in `tests/ledger/test_weighting.py`.

**Cost.** The ledger's log and database have format 4, which 0.3.0 cannot open. The rules change at the first term of the new release: `tests/ledger/test_format_3_replay.py` compares
the replay of earlier entries with what 0.3.0 computed. The live state has four more numbers per member.
