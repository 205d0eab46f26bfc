# K29: A slow version counted as a stall

**Found by** a model testing aggregation.

**Symptom.** A version took 40 s to write. `model export` failed after 20 s, and `load_model` gave up after 30 s, which cut a lone member's share to 1/7.

**Cause.** Both timeouts saw only publications.

**Fix.** `load_model` has no timeout. Each aggregator tells the ledger, at most once a second, that it has folded another batch of updates or uploaded another chunk. An export fails after
20 s without such a report. Only the furthest position within a version counts, or an aggregator that repeats a failing publication would keep an export waiting for ever.
Reading one slice of the base version counts as one step.

**Tests.** `test_export_waits_while_one_slow_version_advances`, `test_export_fails_while_the_aggregator_repeats_one_version` and `test_outage_keeps_shares_within_their_bound`
in `tests/client/test_aggregation_waits.py`.

**Cost.** Two new requests, `GetAggregationState` and `ReportAggregationProgress`. Neither is logged.
