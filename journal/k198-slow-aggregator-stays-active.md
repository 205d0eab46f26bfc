# K198: An aggregator on a slow link stayed active beside a healthy one

**Found by** a model recording histories under faults: 25% packet loss on one of two aggregators stopped versions for 14 s.

**Symptom.** With a delay of 2 s on each of the active aggregator's ledger calls, versions came up to 11 s apart, and the standby published none in 35 s.

**Cause.** A standby took over only if the current step was overdue. Each step of a version has its own deadline of up to 4 s, so a link could be slow without missing one.

**Fix.** An aggregator whose last list of updates took over half of `takeover_seconds` per page no longer reports itself as active. It goes on, and the ledger accepts the version that arrives first.
In the same run, the longest gap is 2.8 s and the standby publishes 121 versions.
On real processes with 25% packet loss, the longest gap of 14 faults fell from 8.1 to 4.7 s, but their median stayed at about 3 s. The gap of 14 s did not recur, with or without the fix.

**Test.** `test_aggregator_on_a_slow_link_lets_a_standby_compete` in `tests/aggregation/test_aggregator.py`.

**Cost.** If the ledger itself answers that slowly, two aggregators may compute one version.
