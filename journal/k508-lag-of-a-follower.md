# K508: a follower that was cut off raised `BodegaAggregatorLate`

**Found by** a model testing the runbooks. The alert fired while versions were published on time.

**Cause.** The rule took the highest lag of all replicas. A follower that is cut off learns of no new version, so its lag grows.

**Fix.** The rule reads only the leader's lag. `BodegaGroupWithoutLeader` covers the time without one.

**Failed attempts.** None. **Cost.** Operators must copy `deploy/alerts.yml` again.

**Test.** The scenario `partitioned_follower` in `tests/cluster/test_alerts.py`.
