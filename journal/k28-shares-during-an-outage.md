# K28: Shares fell without a bound while the aggregator was down

**Found by** a model testing aggregation.

**Symptom.** Twelve members trained through an outage. The model moved by 11 instead of 129, and all records were done.

**Cause.** A share falls with the work that its base version lacks, and members with small shares never waited for a version.

**Fix.** Once the unaggregated updates' nominal shares exceed one round, a new task waits for all updates accepted so far (`ledger/aggregation_backlog.py`). The staleness penalty is unchanged.
The wait logs its cause, and holds claims for one progress timeout, like any call to the service. `stop()` ends it, and no update is then based on the outdated version.

The wait is in `load_model`, not in `iter_tasks`, because the request for the version is there anyway. A task that itself spans many rounds still gets at most its part of the work
that was accepted meanwhile.

**Tests.** `test_outage_keeps_shares_within_their_bound` and the two after it in `tests/client/test_aggregation_waits.py`.

**Cost.** Availability: a `mean` run trains for one or two rounds without an aggregator, and no faster than versions are written.
