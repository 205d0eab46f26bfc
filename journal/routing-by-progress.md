# Routing by observed progress

**Problem.** On nine machines, a dead server cost seconds, and a slow one stalled everyone. One disk at 30 MiB/s raised the uploads' p99 from 9 s to 48 s, and one link at 200 Mbit/s made a download take 67 s.
Replication kept a peer for as long as it progressed at all, and the detectors each looked for one symptom: slow syncs, or retransmissions.
