# K225: `/readyz` and `status` ignored disks that accept no writes

**Found by** a model testing the operator's tools. `/readyz` was 200 on a registry whose disk was full or hung, and `status` exited with 0 while two full disks of three blocked every upload.

**Cause.** `/readyz` read only the replicas' roles and logs. `status` counted only failing syncs against the stores' quorum.

**Fix.** `/readyz` is 503 while a replica reports an error, or the syncs of a process with state fail or hang. `status` also leaves the stores without space for an update out of the quorum, and then those that do not respond.
`up` and `node add` do not, since `model forget` and a new node are the remedies.

**Tests.** `tests/cluster/test_monitoring.py` and `tests/cluster/test_diagnosis.py`, with given reports of the processes. **Cost.** One metric.

A model testing the fix found two more cases: two of three stores that hang, and an exhausted disk quota, which the free space does not show. `status` now reports both as outages. A disk without free inodes counts too, although small updates may still fit.

The next tester left a quota with room for the probe's 512 bytes but not for an update, and `status` was healthy again. A store now also reports a write that failed for lack of space, until it completes an update or 15 s have passed
(`test_receipt_follows_a_successful_sync`). Such a quota shows only while a member uploads.

Three later suspicions held, with given reports of the processes. Stores with hung reads counted toward the quorum. A leaderless group was called electing while its voters' syncs failed, and empty, with the advice to restore, while full disks kept its logs from opening. `status` now names the disks.
