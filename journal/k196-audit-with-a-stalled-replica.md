# K196: One full disk kept `audit` from comparing the other replicas

**Found by** a model testing the operator's tools, and reproduced with one server's data on a full tmpfs.

**Symptom.** `audit` failed with "the replicas of shard-0 were never at the same log index". It compared 3 of 12 replicas, and did not name the faulty server.

**Cause.** A replica on a full disk stays a follower but applies nothing. The audit gave up on a group unless all followers reached one index.

**Fix.** It compares the largest set of replicas that any attempt found at one index. At first only the last attempt counted, whose index a busy group may not reach in time, so a current replica was left out. Each other replica is a finding with its name and index. The same run now compares 9.

**Test.** `tests/cluster/test_audit_replicas.py`. **Cost.** None.
