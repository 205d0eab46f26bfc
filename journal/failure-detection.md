# One view of health

The target is that no claim or small update waits over 3 s while a majority lives. The rules are in [failures.md](../docs/failures.md), and the
final figures in [performance/failover.md](../docs/performance/failover.md).

## The problem

`bodega bench --scenario failover` reported the wait of one probe session, which has a process to itself. I changed it to the longest claim or
submission of any of the 4,000 sessions. In one run the probe waited at most 6.7 s, and the others up to 22 s before the mass reconnection.
On six servers in three zones, a slow disk or 25% packet loss delayed updates by up to 12 s, because such a server still answers pings.

## Handshakes

A failed gateway's 1,333 members each made two TLS handshakes. `experiments/tls_handshakes.py`, CPU time per handshake, on a busy host:

| | Gateway | Member |
|---|---|---|
| Full | 3.6 ms | 3.7 ms |
| Resumed from a ticket | 2.9 ms | 2.4 ms |
| Of either, two P-384 operations; in X25519 they would take | 1.7; 0.1 ms | 1.7; 0.1 ms |

| Option | Verdict |
|---|---|
| Pin a cheaper group | This host's OpenSSL configuration puts P-384 first; Bodega sets no group. Python can only pin one, which would override every operator's policy and turn off post-quantum groups. Not done. |
| Resumption | It saves a fifth, because TLS 1.3 repeats the key exchange. A ticket is also valid only at the process that issued it. Not built. |
| Standby connections | No handshake at the failure. Built. TCP keepalive maintains them, since a ping per member and 6 s would take 0.1 core. |
| No second connection for small transfers | It halves the handshakes of members with small updates. Built. |

What went wrong on the way:

- **One standby is not enough.** With two zones cut apart only the third zone's gateways reach all leaders. The members whose standby was in the wrong zone waited up to 20 s.
- **Standbys and parallel attempts made the mass join collapse.** With a second attempt after 0.25 s, members made 4.5 handshakes each, and the gateways were
  saturated for 50 s. A member can measure the gateway's queue, though: TCP and TLS take one round trip each, and only TLS needs the gateway's CPU. Optional
  handshakes now wait up to 40 times that difference. Early members see no queue, so a member that registers also spreads its standbys over 2 minutes.
  The price is that a failure in those minutes still needs handshakes.
- **The standbys made the benchmark easier.** It derives its load from a peak measured right after connecting, and their 8,000 handshakes lowered that from 3.5 to 1.1 million records/s.
  So the longest wait's fall from 46 s (one run) to 2.3 to 3.0 s on an idle host compares different loads. The benchmark now waits for the standbys. At similar loads on a busy host,
  it fell from 22 s (2.2 million) to 2.4 s (2.1 million) and 2.8 to 5.5 s (three runs at about 3 million).
- **A paused gateway looks like a busy one**: both accept the connection and send nothing. The first connection gives a handshake 1 s before it tries another, and a reconnection 10 s.

## Gray failures

| Option | Verdict |
|---|---|
| Compare the latencies of calls | They include queues, so overload and a slow member's link look the same as a defect. Not built. |
| Heartbeats between all processes | They cost CPU all the time, and a slow disk answers them. Not built. |
| One controller collects reports and moves leaderships | It may itself be on the lossy server. Not built. |
| Each process measures its own syncs and TCP retransmissions, and pushes the verdict | Built. On real machines it reported 25% loss and a disk at 20 IOPS after 1.3 to 2.3 s. |

Retransmissions misled me three times. A saturated machine retransmits on loopback, so those that the receiver reports as duplicates (DSACK) are subtracted.
A partition causes them too, and made a healthy server give up its leaderships for 20 s. Leaving out silent nodes from new samples did not cure that, as
the first second's samples stayed in the window. They are now left out of the verdict, and the next run had no false report.

Saturation still caused false reports in mass joins: bursts of loss in the machines' tunnels, and equally busy disks that were probed at different moments. One report
moved 34 leaderships within a second. Loss must now show in three consecutive intervals, a disk is compared with its peers' slowest recent sync, and leaderships leave one per tick.
Only the simulator has tested these three changes, and the first makes the detection slower than measured above.

## Who should move

A gateway that lost a leader used to say so after 2.25 s, and its members then tried other gateways. That is too late for a partial partition, and too early for a
slow election: one of 3 s became a wait of 8.8 s, spent on a dead gateway and two handshakes. The leader's followers know which case it is, so the gateway now asks them.

Stores and aggregators needed one timeout for each dead store in turn. With a zone paused, 2 of 6 simulator seeds took 3.8 and 5.5 s. Gateways hear from every node,
so they now push their suspects to those processes as well as to members.

The last run, with 4,000 sessions and updates of 147 KB, failed. Small updates went to a third of the stores to share their syncs. After two zones were cut apart those
two stores fell behind for good, and updates waited up to 122 s. A store that reports progress is healthy to the table, however long its queue is. Updates over 64 KiB now use all stores;
choosing a store by its queue is not built.

## A false mismatch after expiries

In an overloaded run, 444 leases expired during the mass reconnection. The benchmark also reported a wrong model, and a done count that differed from its logs
by 110,000 records, the size of 11 updates. Either the registry or the logs were wrong.

That cluster's data was gone, so I reproduced the same kinds of violations with 80 sessions, leases of 3 s, and SIGSTOP of three of the four load processes for 5.5 s.
Each update's record ids were saved before it was sent, and compared with the ledger's `ListUpdates`.

| | Before the fix, one run | After, two runs |
|---|---|---|
| Expiries: in the ledger; reported by the load | 60; 3 (one per process) | 60; 60 |
| Updates in the ledger whose submission was cancelled | 10, with 5,000 records | 0 |
| `done_tag_count_differs`; `model_differs` | 5,000; 1 | 0; 0 |
| `done_before_accepted`; `never_accepted` | 113; 16,342 | 0; 0 |
| Records that are in two of the ledger's updates | 0 of 500,133 | 0 of 780,542 and 764,172 |
| The model and the done count equal the ledger's updates | Yes | Yes |

The registry was right. The sessions of a load process share a task group, so the first `SessionExpiredError` cancelled all their submissions in flight, accepted ones too.
That process also stopped its load and discarded its latencies, so earlier runs with expiries may understate the waits.

Every submission now waits for its verdict, which the ledger gives even after an expiry. The load counts `healthy_session_expired`, opens a new session and claims the lost records again.
The check's only change is to subtract the records of rejected updates from those won. Filling the log from the ledger would have been shorter, but would have checked the registry against itself.

The whole failover scenario, with 41 sessions and one load process stopped, then reported its 20 expiries and nothing else. The overloaded run of 4,000 sessions was not repeated.

## What was not unified

- **The claimer's probes stay.** I replaced them by the gateway's list of leaderless groups, and a fault test failed: a shard can be slow while it has a leader, as when it
  loads its filters. Pushing that list would also have cost 8,000 frames per election.
- **`call_leader` keeps its hedged loop**, with the common backoff. Abandoning a silent leader is simpler, but sends a busy one each request twice.
- **A leader whose log write takes 1 s still hands over by itself**, without the comparison with other nodes. In the simulator, with every disk at 0.26 s per sync, the overload scenario
  moved a leadership in six of ten seeds. Without this rule one seed failed. With the registries' disks at 0.15 s none did, and that is what the test covers.
