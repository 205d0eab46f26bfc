# K107: An overlap verdict changed after its session had ended

**Found by** a model testing the wire protocol.

**Symptom.** A repeat of an update that had got `offsets_already_accepted` got `session_expired`.

**Cause.** The verdict was derived from the session's accepted ranges, which end with the session.

**Fix.** From rule version 4, the ledger adds each overlap and each outlier to a table of its history. It reads that table only for a session that has ended.

The first attempt kept each member's last eight in the live state, so an older one still changed its reason. No bounded state can do better: each ended session may or may not have had an overlap.

**Tests.** The first two in `tests/ledger/test_late_requests.py`.

**Cost.** One row per rejection in the ledger's SQLite file, and so in its snapshots. These rows are never sealed into segments, and `audit` does not compare them. A lost row would change a rejection's reason, but no state.
