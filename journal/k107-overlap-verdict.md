# K107: An overlap verdict changed after its session had ended

**Found by** a model testing the wire protocol.

**Symptom.** A repeat of an update that had got `offsets_already_accepted` got `session_expired`.

**Cause.** The verdict was derived from the session's accepted ranges, which end with the session.

**Fix.** From rule version 4, the ledger keeps the ids of each member's last eight overlapping updates. That is the bound for outliers too; without one, a broken client could grow the live state.

**Test.** The first in `tests/ledger/test_late_requests.py`. **Cost.** One more field in the live state.
