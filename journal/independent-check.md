# The independent check

The simulator and the history checker were written with the system, and share its assumptions. This check was
written from the documents, with its own load, recorder and checker: [benchmarks/independent_check/](../benchmarks/independent_check/README.md).

## What is promised, and how it was checked

| Promise | Evidence from the clients' record | Result |
|---|---|---|
| P1: done only after acceptance; accepted is in the model once | No done answer precedes its update. Verdicts equal the ledger's list. Every model that a client loaded is a prefix sum of the accepted deltas. | Held |
| P2: a tag is in one update; no training without a lease | Offsets map to tags one to one. No tag or record is in two updates. A pause excuses one batch. | Held |
| P3: every record of a live client is trained once | No job finishes before its records were submitted. The final model equals the sum over all distinct records. | Held once faults ended; stalls 1 to 4 |
| P4: takeover within 30 s | From the holder's last renewal to the waiter's win, without outages | Held in the run; stalls 2, 5 and 6 |
| P5: linearizable tags; a confirmed lease is not cut short | Claims, registrations, and lookups sent to every replica four times a second | Held |
| P6: never granted twice | Of two winners, one could have expired before the other won | Held |
| P7: only keyed tags | A marker in every text, and five unkeyed hashes, in the servers' files; the hashes against the sent tags | Held; traffic was not captured |
| A group serves while a majority of its voters reach each other | Gaps between a group's answers | **Broken**: stalls 1, 2 and 4 |
| A server failure stalls claims at most 3 s, and costs no healthy lease | The same gaps; leases lost by running clients | Held (at most 2.1 s) except for stalls 1 and 2, far below peak load |
| Power loss everywhere, and an old, empty or corrupted disk, recover unattended | The run went on | Held; 17 and 18 s from `serve` to the last group's answer |
| A dead node moves to a spare; `node replace` brings it back | Topology versions that the clients saw | Held |

The size, capacity, cost and latency targets are not part of this check.

## Design

- **Two kinds of client.** Raw text through the default OPRF reaches about 4,000 records/s here, too few for
  checkpoints, merges and snapshots. So a third of the clients bring ready tags, through `AsyncClient.from_parts`.
- **Sampling by tag.** Linearizability composes, so the record keeps every call for one tag in 16 (text) or 256 (bulk).
  The model sum and the audit cover all tags. The record of 19 minutes is 53 MB compressed, and is checked in a minute.
- **Every killed client returns**, after 0 to 70 s and half the time without its state. The expected model then
  follows from the seeds alone, and trusts neither the ledger nor a client.
- **Clocks.** Times from one machine are compared exactly, and from two with a tolerance of 0.25 s.

## The run (commit f19b509, seed 101)

Eight virtual machines: four servers of 4 cores, a key node, an aggregator and two client machines with 15 clients each.
Settings were the defaults, except `healing.failure_timeout_seconds = 60`. The load lasted 1,150 s.

Faults, in order: power loss on the ledger's leader; it is isolated, cut from its peers only, and cut one way; a
follower is cut one way; the leader is paused for 38 s; power loss on every server, the key node and the aggregator;
the clients lose one server; a split into halves; one link cut; a disk restored from a copy 200 s old; loss, duplication
and reordering; a clock a day ahead; 12 files corrupted; the leader destroyed, healed onto the spare and replaced;
power loss on one server, and on all while replicas move; a full disk; every server paused for 35 s; the aggregator
down while a server is wiped.

| | |
|---|---|
| Jobs, kills, pauses, sessions | 911, 180, 104, 1,125 |
| Record occurrences; distinct; distinct from raw text | 120,483,198; 63,029,680; 4,702,490 |
| Updates accepted; not accepted | 6,953; 57 |
| Sampled tags; answers; tags won by several sessions | 521,994; 3,996,165; 23,066 |
| Takeover delay: median, p99, maximum | 0.15 s, 1.39 s, 24.4 s (the full disk) |
| Leases lost by running clients | 11, all on the side of the split that lacked the ledger's majority |
| Violations; audit findings; leaks in 10 GB | 0; 0; 0 |

The model was exact. The servers' logs, which are not synced, kept little from before each power loss, and the
destroyed disk was searched for the marker only.

## The checker can fail

`check_mutations.py` makes 14 edits to a passing record, and each triggers its rule. Three bugs planted in a copy of
the product were caught in 30 s runs on one host:

| Planted bug | Rules that fired |
|---|---|
| The ledger expires a session at 40% of its lease | P5, P6 |
| One claim in 50 ignores the done index | P1, P2, P3, P5, P6 |
| The aggregator folds one update twice | P1, P3 |

A blind spot: P4 excused all time in which a group did not answer, so a needless outage passed. Stall 1 was found only
by comparing the printed outages with the faults. Now P4 excuses an outage only during a recorded fault that may cost a majority.
An outage under 30 s that delays no takeover past its limit still passes, so compare them after every run.

## Stalls

None gives a wrong answer. Each was reproduced on one host at commit d65677f, by scripts that commit 4c48f5f still has.

| | Scenario | Measured | Cause |
|---|---|---|---|
| 1 | `reproduce_tcp_backoff.py` at commit 4c48f5f | After a partition of 30 s or 60 s had healed, half of the shards stayed down for 25 s or 49 s. In the run, a shard was down for 28.5 s although two of its voters were connected. | Raft messages are notifications, and only a call's timeout resets a connection. Between two processes that exchange no calls, TCP's retransmission backoff (up to 120 s) decides. No simulated network backs off. |
| 2 | `low-disk` | With one server of three low on space, a third of the records are never trained. In the run, a takeover waited until the disk was freed. | The shard's leader refuses grants and keeps its leadership. |
| 3 | `holder-without-stores` | A member that cannot reach the stores keeps its claims for ever, past the progress timeout. A healthy member with the same records never finishes, and `status` says healthy. | Waiting for any service call counts as progress, without a bound. |
| 4 | `unreachable-leader` | A member that reaches two servers of three cannot open a session. In the run, no update was accepted for the 45 s of that partition. | Only renewals are relayed to a leader. |
| 5 | `slow-sync` | With 0.8 s per fsync, a killed holder's records were trained after 82 s and 86 s, against a lease of 30 s plus 30 s. | One tick is in the log at a time and adds at most 0.3 s, so ledger time runs at 0.3 s per commit. |
| 6 | `cold-queue` | A record in a live member's cold queue is still unclaimed 35 s after its holder's expiry. | Only contested records are watched. [Since fixed](takeover-of-unasked-records.md). |

For stall 1, a copy with `TCP_USER_TIMEOUT` of 5 s on every connection finished the same job 2.3 s after the 60 s
partition, instead of 48.7 s.

## What was done about the stalls

| | Change | After it |
|---|---|---|
| 1 | `TCP_USER_TIMEOUT` of 5 s on outgoing connections. The simulators missed this because neither has TCP's backoff. | The job ends 1.6 s after a 30 s partition heals |
| 2 | A leader that refuses work for lack of space resigns, after leading for at least 3 s. | 4.3 s |
| 3 | Being blocked counts as progress for one progress timeout, not for ever: a client cannot tell its own firewall from an outage. The price is that a store outage of over two hours discards each member's pending update. A test had asserted the unbounded behaviour; it now blocks for longer than timeout plus lease, but within the bound, and a new scenario covers the bound. | 22.9 s, with a timeout of 10 s and a lease of 5 s |
| 4 | Not changed. P6 allows claims to wait during a partition, and change 3 bounds what such a member can hold. docs/guarantees.md now says what reachable means. | |
| 5 | One tick may advance ledger time by a tenth of the lease, not a fixed 0.3 s. | 32.6 s, with a lease of 30 s |
| 6 | Not changed; journal/ledger-and-shards.md has the cost of telling every client about every freed tag. | |

## Second run (commit d4af304, seed 7351)

The machines and settings were those of the first run, and the faults the same kinds on a shorter schedule. The load
lasted 1,000 s. The checker passed, but **one outage of 172 s is not explained**.

| | |
|---|---|
| Jobs, kills, pauses, sessions | 677, 128, 71, 823 |
| Record occurrences; distinct; distinct from raw text | 89,360,196; 45,649,109; 3,326,853 |
| Updates accepted; not accepted | 4,888; 39 |
| Takeover delay: median, p99, maximum | 0.32 s, 3.04 s, 6.04 s |
| Leases lost by running clients | 13, all on one client machine at the end of the split into halves |
| Violations; audit findings; leaks in 5.7 GB | 0; 0; 0 |

| Some group did not answer | Fault |
|---|---|
| 48.3 s; 20.6 s | Power loss on every server, restarted after 32 s; after 5 s |
| 45.7 s | The clients lose one server for 45 s (stall 4) |
| 39.2 s | The split into halves, 38 s |
| 34.2 s | Every server paused for 33 s |
| At most 1.9 s | Every other fault, except the next |
| **172.0 s** | Began 7 s after one server was destroyed, and 50 s after 12 files of another were corrupted |

The long outage ended about 23 s after the destroyed server's replacement was started, so healing onto the spare (60 s)
did not end it. A hypothesis, not verified: a corrupted index file was first read after the destruction, which left its
group with one intact voter of three. That would be outside the fault model, but the group recovered, and the cause
could also be a bug. The group was not identified, and the servers' logs were not kept.

The simulator ran seeds 100,000 to 119,999 at the same commit: 19,997 passed. Seeds 106372 and 119695 failed because a
client spun without waiting, and 107337 because an `IndexError` in the snapshot sender stopped a replica.
All three are fixed; see [simulation.md](simulation.md).

The scenario `find_damage_while_peer_is_destroyed` plays the hypothesis in the simulator and gives the same pattern: the
group waits, a spare does not help, and an empty replacement ends the wait with nothing lost. That shows that the
hypothesis is enough to explain the outage, not that it was the cause. The third run gave the same pattern on machines, with logs.

## What changed after release 0.1.0, and how it is checked

| New promise or mechanism | Addition to the check |
|---|---|
| P4 covers a tag that a client has only registered | A rule over registrations. A fifth of the jobs train at a tenth of the speed for 90 s; otherwise a job ends before the rule can fire. With the client's poller removed, it fired 166 times in a run of 60 s. |
| `ListFreedTags` | Positions never fall, and each sampled fingerprint had a holder that may have expired. |
| Followers relay updates | Five or more servers, so that clients use it. The rules for verdicts are unchanged. |
| Store incarnations | No rule of its own: stores are wiped under load, and the model must be exact. Only the simulator holds a receipt across a wipe on purpose. |
| Leases are extended in a mass reconnection | Idle sessions with their own connections. P4 gets no allowance for the extension. |
| Data and clients of 0.1.0 keep working | `run_upgrade.sh`. With clients of 433abe5 running, a rolling upgrade and one after SIGKILL of every server each passed twice; the rolling ones had no outage over 1.5 s. A killed client's state directory opened with all 35,000 tags cached, and its open claims had survived. |

`check_mutations.py` now has 16 edits, and each is caught.

## Third run (commit c2933e8, seed 48271)

Six servers with 12 shards and five ledger replicas, 30 clients and 300 idle sessions, for 1,060 s. The faults were those of the second run,
plus a cut between the ledger's leader and two servers, a paused follower, a wiped store, and damage to every done index file of one server
40 s before another lost power. The servers' logs were on a disk that the faults spared. The checker passed, but **one partition stopped takeovers**.

| | |
|---|---|
| Jobs, kills, pauses, sessions | 600, 102, 56, 1,176 |
| Record occurrences; distinct; distinct from raw text | 98,694,132; 50,624,879; 2,732,117 |
| Updates accepted; answered by a relay; not accepted | 4,468; 4,307; 30 |
| Takeover of a contested tag: median, p99, maximum | 0.31 s, 15.95 s, 18.44 s |
| Takeover of a registered tag | 0.31 s, 15.97 s, 20.54 s |
| Leases lost by running clients | 165 including the idle ones, all on the side of the split that lacked the ledger's majority |
| Violations; audit findings; leaks in 6.5 GB | 0; 0; 0 |

| Outage | Groups | Cause |
|---|---|---|
| 32.7 s; 23.0 s | All | Power loss on every server, restarted after 18 s; after 5 s. The processes took 7 to 12 s to start, and the groups up to 5 s more. |
| 35.5 s | The three that the server led | The clients lose one server for 35 s (stall 4) |
| 36.6 s | Those with a majority on the other side | The split into halves, 36 s |
| 33.6 s | All | Every server paused for 32 s |
| 13.7 s | Two shards | A follower first read a damaged file while another voter was down; see below |
| At most 2.2 s | | Every other fault, including a server destroyed 23 s after another's files were corrupted |

**Damage that is found late.** In the repetition of the second run's faults, every affected replica also had a damaged log, so all were
repaired within 5 s of their start, before the destruction. Damage to index files alone stayed unread for over a minute. When it was read, the
follower stopped, the leader lost its majority 0.07 s later, and the follower had a new snapshot after 1.7 s. It could not vote until the
third voter returned, as docs/guarantees.md says. That is the hypothesis for the 172 s outage; that run's own cause stays unproven.

**Stall 7: the ledger's leader is cut off from a majority of a shard.** For 25 s it reached neither of two servers, and kept its own majority.
Six shards had two replicas there. They answered, so the probe saw no outage, but they got no events: their leaders resigned in turn, and
takeovers waited until the partition ended. Only the p99 of 16 s showed it. In the simulator a longer cut violates P4
(`cut_ledger_leader_from_shard`). Now a feed that has been stale lets the ledger's followers relay it for 5 minutes. Relaying always
would avoid the resignations, but after each failover the shards could stay on a follower, and that was not measured at scale.

A short run after the fix (commit 9d52ddd, seed 69621, 110 s of load) had the same cut for 80 s, then a power loss on the ledger's leader.
It passed, with no outage over 1.8 s. Each of the six shards resigned twice in the first 10 s and never again, and the longest takeover of a
contested tag took 1.4 s. **Stores have no such relay**, which docs/guarantees.md states: 7 of 483 submits took 26 to 64 s, and for 20 s
accepted updates fell from about 5 a second to 0.4. That the stores caused these waits is inferred from the code.

Contested takeovers were also 5 to 7 s late after two power losses. That fits the lease extension, which the servers do not log.

## Review of the changes since 0.1.0

Reading the changes found one leak, the [claim table of an ended term](scale-latency.md#the-garbage-collector), and no wrong answer.
Four checks had become weaker, and were restored:

| Check | Weaker because | Now |
|---|---|---|
| The planted bug `forget_verdicts` | It needed a second planted bug to reach a second verdict | Caught alone in `retry_accepted_update`; the pair stays, and the second bug alone does not trigger it |
| The claim table's compaction | The test forced a rebuild, and no longer saw one happen by itself | It waits for one |
| Refused claims do not accumulate | The size was checked only after a final rebuild | Checked after each claim |
| `scale_trainers.py check` at commit 4c48f5f | It allowed 0.2 s of clock skew by default, after a run had failed | 0 unless a measured skew is given |

## Short run on the final source (commit a17128d, seed 81770)

The machines and settings were those of the first run, with 30 clients and 200 idle sessions. The load lasted 505 s: 39,688,945 record
occurrences, 20,693,987 distinct records, 2,264 accepted updates, 62 client kills and 19 client pauses. The 11 server faults were power loss on the
ledger's first leader, seven partitions (two of them one-way), a pause of 38 s, power loss on every server, the key node and the aggregator,
and power loss on one server with its disk restored from a copy 210 s old. **The checker passed**: no violations, no audit findings, and no
leaks in 3.8 GB. Three outages exceeded 3 s, and each matches a fault: 46.6 s for the power loss on every server (restarted after 32 s),
45.7 s when the clients lost one server for 45 s (stall 4), and 38.5 s for the split into halves (38 s). No other exceeded 1.5 s.
Running clients, including the idle ones, lost 117 leases, all at the end of the split and on the side that lacked the ledger's majority.
The longest takeover took 8.1 s for a contested tag and 19.8 s for a registered one, within P4's 30 s; their causes were not investigated.
Left out: file corruption, a destroyed, replaced or wiped server, a full disk, packet loss, clock skew, a pause of every server, the relay of
updates (it needs five servers), the cut of stall 7, and the stall reproductions on one host.

## Review of the fault tests changed since 4c48f5f

A model that wrote none of the changes read every removed line of `tests` and `src/bodega/simulation` up to commit 6de2c19 (in
`tests/integrations` and the rewritten cipher suite tests, the removed tests' names only).

**The simulator passed any scenario whose `pytest.raises` failed.** That failure is not an `Exception`, so it ended the run's task, whose result
nobody read, and skipped the history check too. It was so in 4c48f5f. With the fix every existing scenario still passed.

| Weaker | Now |
|---|---|
| P4 checker: a claim of unknown outcome from before the expiry counted as a takeover if its session lost the tag once more | It does not, as before. The change's own gain stays, and both have a test. |
| `damage_preferred_leader` damaged every file 32 times, not 8, which is easier to detect | 8 again, except for SQLite's files, where a flip in unused space is rightly ignored |
| The deleted tests of `WatchClaims` and of cancelled requests' capacity had no successors for the gateway; the wire fuzzer did not reach it | `tests/gateway/test_notices.py` and `test_isolation.py` |
| The planted bug `forget_releases_on_restart` patched a function that had been renamed, and failed | Repaired |

| Changed, and accepted | Why |
|---|---|
| Deleted: the tests of the clock hold, the renewal and update relays, admission, the request scheduler, threaded TLS, redialling and resignation, with the scenarios `reconnect_all_members_for_longer_than_the_lease`, `restart_preferred_leader_with_many_connected_members` and `ask_follower_with_full_queue` | The mechanisms are gone. No test in `make test` now reconnects hundreds of members; that is left to the benchmarks. |
| Deleted: the tests of tagging worker processes, crypto_mb and `TagTable` | Threads, the kernel and the row table replaced them, with their own tests |
| `acknowledge_before_fsync` is planted in the shard's log only | A smaller bug must be caught. Planted in both logs, the run still fails, but as a stall and not as P6. |
| `damage_preferred_leader` waits 1 s more | The file was not yet part of the state |
| 40% of the Raft simulator's crashes lose the high-water mark; before, none had one | The others test the new path. The planted recovery bugs are still caught. |
| Forced recovery erases the marks first; an unaccepted blob must reach two stores, not three; a feed read before its start is a conflict | New behaviour |
| A lease test drops frames with `digest`, not `UploadChunk` | It blocks `SubmitUpdate` too |
| The two aggregators fold different numbers of updates | Equal versions no longer conflict |
| The prober asks replicas as a gateway; `unreachable` counts as an unknown outcome; `DEFERRED` answers are ignored | The protocol changed |
| The tag cache may use one more descriptor; the tagger's batch and quota sizes changed | Constant offsets |

Stricter: P4 now counts the random scenarios' fault phase, and the simulated disk loses directory changes.

## Version 0.2.0: what is promised, and how it is checked

P1 to P7 keep their rules. The rest of docs/guarantees.md and of the requirements maps to these:

| Promise or mechanism | Check |
|---|---|
| Members reach only gateways | The probe asks every gateway, also one that is cut off, four times a second per group. An outage is a gap in all of their answers. |
| A server's or a zone's failure stalls claims and updates at most 3 s, and costs no healthy lease | The report lists every claim and `submit` of a running client that took longer, and every lost lease. The probe alone had missed two stalls of 0.1.0. |
| An accepted update is durable in two zones | The holders that the ledger recorded, and an exact model after wipes. Updates of the `sum` run take one round trip; those of the `mean` run have two chunks. |
| A filter hit never settles a record | The index files are evicted from the page cache twice a second. Without that no claim was ever deferred. `deferred` needs `may_defer`. |
| The stream of notices | Positions never fall; a freed fingerprint had a holder that may have expired; a sharing hint names a tag that this member registered. |
| Lost, damaged or stale client state never skips a record | A killed client returns with its state kept, deleted or corrupted. A fifth of the finished ones rejoin, and the tags that they send are counted. |
| No false `history_lost` | No client may get it, since no run restores a majority. |
| `mean` | Every loaded model equals, within 1e-4, a separate F64 computation from the members' deltas and the ledger's shares. Buffers stay within the members' values. Each task goes half of the way to a noisy optimum, which the final model must be near. The shares themselves are checked only by that. |

`check_mutations.py` has 22 edits, and each is caught. Two bugs planted in a copy of the product were caught in 50 s runs: a client that takes
`deferred` for `done` (312 of 1,112,448 records were never trained; four rules of P3), and an aggregator that drops its momentum between versions (P1).

On one shared host, five runs of 130 to 150 s (three `sum`, two `mean`) had kills of one, two and all servers, a killed gateway, pauses, wipes and
corruption. Every stall over 3 s was a loss of a group's majority. Two of them failed at first, both through the checker:

- It ordered grants by when the client read them. A client that was paused during a claim read its grant after the successor's, so the takeover
  seemed never to have happened. A grant now counts from its session's earliest expiry at the latest.
- `mean` had gained a look-ahead in its first round, which the checker lacked. It did notice that change.

A sixth run ended early, because a paused client had exited by the time it was to be resumed. Its log was empty and its exit code was not recorded, so
the cause is unknown. An exit that the driver did not cause is now a violation; none has occurred since.

### The upgrade from 4c48f5f

`tests/cluster/released_run.py` lets that commit aggregate two updates, accept two more without an aggregator, and hold 97 open claims. Then every
process gets SIGKILL, and the changelog's steps follow. The model has I64, F32 and F16 tensors, and the F16 one is right only with its stored master weights.
Under `sum` and `mean`, on one host and on five network namespaces, the model was exact after the pending updates and at the end, the old
credentials worked, every tag came from the old cache, and the audit passed. Both killed runs are test fixtures of 39 KB. Their certificates were
issued for a century, or the test would fail in two years.

### Three zones (commit 23e0e68, seeds 91531 and 91532)

Ten virtual machines: five servers in zones of 2, 2 and 1, two with a key service and an aggregator each, and three for members, 80 ms from
the others. A `sum` and a `mean` cluster ran side by side under the same faults, each with 6 shards, 18 clients and 150 idle sessions, for 730 s.
Settings were the defaults, except checkpoints every 4 MB. The load was far below peak. A power loss also erased the marks in memory, as a reboot does.

| | `sum` | `mean` |
|---|---|---|
| Jobs; kills; pauses | 297; 73; 29 | 233; 38; 25 |
| Record occurrences; distinct | 54,066,594; 30,271,502 | 43,712,430; 26,171,206 |
| Updates accepted; not accepted | 2,349; 21 | 1,929; 22 |
| Takeover of a contested tag: median, maximum | 0.56 s, 6.8 s | 0.46 s, 7.8 s |
| Takeover of a registered tag | 0.54 s, 29.2 s | 0.57 s, 10.4 s |
| Tags sent by members that rejoined, of their records | 5,258 of 10.6 million | 57 of 8.2 million |
| Violations; audit findings; leaks in 8.9 GB | 0; 0; 0 | 0; 0; 0 |

The 29.2 s is an artifact: the winner was paused for 27 s as it claimed. Running clients lost 113 leases, all on the machine that was
cut off with a minority for 45 s, as they must. Nothing stalled over 3 s for a server's power loss or pause, killed gateways, corruption of half of a server's files,
a wipe, a full disk, a disk restored from a running copy, 3% packet loss, or the power loss of a zone. These did:

| Stall | Fault | Cause |
|---|---|---|
| Submits, 3.3 to 4.5 s | A zone is cut off; a gateway is paused | **Misses the 3 s target**, for updates of 1.1 MB (median 0.46 s). Leaving a silent gateway takes 1.25 s, and 0.75 s per further silent one. New connections and the upload follow; uploads were not recorded, so that part is inferred. |
| One submit, 3.5 s | The ledger's leader is cut off one way | **Misses it too.** The election took 1.1 s; the rest was not traced. |
| Claims 4.3 s, submits 5.1 s | Members reach one gateway of five | Silent gateways are tried 0.75 s apart. No lease was lost. |
| 45.7 s | Members and one server are cut off for 45 s | No majority |
| 14.7 s | Power loss everywhere, restarted after 7 s | Processes start in up to 5 s, and groups elect in 2 s |
| Three shards, 6.6 s | One server dead, another's processes restarted | No majority until those had started |
| **Claims of two clients, 25 s** | The same | **A bug**; see below |
| Three shards, 28.4 s | One server dead for 22 s more, another rebooted | The documented wait for the dead one |

**The bug.** After `unreachable`, a call tries the next gateways, and left a dead one only if it had no connection to it. A power loss closes
nothing, so an idle bulk connection still counted, and the call was refused there until the machine returned. The probe saw nothing;
the members' own waits showed it. Now only the call's own connection counts. The cause follows from the recorded refusals and the code. A unit test
reproduces it. The fix (commit aaadcb4) was not run on machines.

The simulator ran 19,938 fresh seeds at that commit, from 8,000,000 up with gaps; batches that had not ended in time were stopped. **Seed 8107232 violated P4**
through the same bug: one client's claim was refused by a dead gateway 963 times in 109 s. With the fix alone it passes, though its faults then differ. The other seeds
passed, and were not repeated after the fix.

Left out: a destroyed server and healing, clock skew, peak load, captured traffic, and the later changes to the client and to `transport/tls.py`.

Three later changes to tests were reviewed, and none is weaker. `forget_flushed_tags` must still violate P2, in a scenario that always reaches a flushed tag.
The audit's test waits for the copy that it damages. In `test_weighting.py`, a lone trainer's norm of 1e9 among idle sessions and a deferral that ended after 10 s
were replaced, because the rule now defers both on purpose; four new tests cover that.

## Version 0.3.0: what is promised, and how it is checked

The earlier rules stay. `make test-independent` runs a `sum` and a `mean` check on one host, and all 36 mutations, in CI. On 2 cores it passed
three times of three, in 5.6, 5.8 and, from a fresh clone with the install, 7.4 minutes.

| Promise or mechanism | Check |
|---|---|
| All 4,000 members join within 30 s, and no healthy lease is lost | `crowd.py` runs production clients, 190 per process, each with its own record. The report has the waits for the opening and the first batch. |
| Uploads are quantized once, without bias | The recorder decodes the int4 blocks that were sent, from docs/protocol.md alone. Each value is within one step of the delta, and the mean of 132,000 copies within 0.03 steps. Every attempt has the ledger's digest. |
| Each quantized update is in the model once | The exported model equals an F64 computation from the decoded values, within 1e-4. A task's download may also differ by BF16's rounding. The model has two slices, and an update two chunks. |
| A task goes on after a lost lease only if it wins all of its tags | Some clients block their event loop for 1.3 leases, with and without rivals. An update changes sessions only unchanged and after its rejection. The sum over distinct records stays exact. |
| An outlier is refused, and its records stay untrained | A third of the `mean` jobs submit one. It must not be in the ledger. Any other refusal fails the client. |
| No accepted update is erased; shares follow the work | Two thirds of the members state tokens. A share is at most the bound that follows from the work since its base version, and at least 1/21 of that. |
| The ledger's history is in segments | Segments of 16 updates on one host, and of 64 in the `mean` run on machines. The ledger's list must match the clients' record. |

Two bugs planted in a copy of the product were caught: rounding to the nearest code, and encoding an update again for its new session.
A pause used to excuse every session of its job; now it excuses only those that it overlaps.

### Review of the changes to the checkers since 12c6ecb

| Change | Judgement |
|---|---|
| A lease counts from a request's first attempt, and a repeated opening may return the same session | Weaker, by exactly what docs/protocol.md now states. A case each tests that such a lease may end then, and not earlier. |
| An update may move to another session | As strict, with the new rule for resubmissions. The independent checker did not compare the digests; it does now. |
| `mean`: derived rounds, momentum and look-ahead; no clipping | Stricter. Neither checker had a lower bound on a share; the independent one has now. |
| A task's weights were rounded to BF16 after averaging | Wrong, since that rounds twice. Reverted; the member rounds each value. |

### Bugs that it found

None gave a wrong answer.

| Symptom | Cause | Fix |
|---|---|---|
| In the join, a claim of one tag waited 17.8 s | From the code: claims of members that had just lost tags queued behind their own registrations | 96d63e7. No claim in the final run's join took 3 s. |
| A registered tag was taken over after 29.75 s, within P4 by chance | From the code and the member's polls: each change of gateway restarted a wait of up to 15 s. The simulator has too few members for that wait. | 22b7431. A run with 18 gateway kills before the fix reached only 12.9 s, so its evidence is a unit test. |
| Seed 33790078: a follower stayed one entry behind | A deferred follower counted as in sync while it was probing, so a lost probe was never repeated | 8962efc |
| Seeds 41050431 and 41170175: a handler of the audit raised `FileNotFoundError` | A snapshot replaced the ledger's segments during their verification | 927dacc |
| With one disk at 20 IOPS, 318 submits took 3 to 6.6 s | **Every gateway suspected every store, from the start.** Gateways that start before the registries dial each other, and then confirmed each other's suspects permanently. | 996f28d. Afterwards none took 3 s, and the suspects followed the faults. |
| `status` advised removing a healthy node for packet loss, 19 s after another was killed | Probably retransmissions to the dead node | It now counts only nodes that answer. Not checked again. |

The slow disk shows why each stall needs a cause: two runs had passed with it. The ledger's receipts showed that most members who preferred
the slow store still used it, and pinging the gateways showed why.

### Three zones (commit 996f28d, seed 507)

Twelve virtual machines: six servers of 4 cores in three zones, two with a key service and an aggregator each, and four of 8 cores for members,
80 ms from the others. A `sum` cluster (12 shards, three cores per server, default settings) and a `mean` cluster (6 shards, one core, int4 and BF16, frequent checkpoints)
ran side by side for 310 s. In `sum`, 3,999 members joined within 30 s, beside 18 fast clients with faults. The servers were then 69 to 88% busy, network tunnels included, and the
members' machines up to 92%. The rate peaked at 737,000 accepted records/s, and fell to 250,000 by 240 s as members finished.

| Seconds | Fault |
|---|---|
| 50, 78, 100 | The ledger leader's server is killed; a server is paused; a zone is cut off |
| 122, 142, 160 | The ledger leader's disk does 20 IOPS; a server loses 15% of its packets; a gateway is killed |
| 168, 188, 228 | A full disk; half of a server's files are corrupted; a server is wiped |
| 240, 264, 295 | An aggregator and a key service are killed; a zone loses power; every server loses power |

| | `sum` | `mean` |
|---|---|---|
| Jobs; kills; pauses | 4,109; 21; 24 | 91; 15; 23 |
| Record occurrences; distinct | 171,189,850; 123,549,109 | 14,867,936; 9,957,816 |
| Updates accepted; of those, after a lost lease | 25,454; 5 | 726; 7 |
| Outliers refused | | 33 |
| The crowd's first batch: median, p99 | 2.0 s, 8.0 s | |
| Takeover of a contested tag: median, maximum | 0.54 s, 7.9 s | 0.22 s, 0.6 s |
| Takeover of a registered tag | 0.59 s, 19.4 s | 0 s, 4.2 s |
| Leases lost by running clients | 0 | 0 |
| Violations; audit findings; leaks in 17.8 GB | 0; 0; 0 | 0; 0; 0 |

The 19.4 s was not traced; it fits one turn of 15 s and an overdue one of 4 s. These are all stalls over 3 s. **The first three miss the target.**

| Stall | Fault | Cause |
|---|---|---|
| 124 claims, up to 5.0 s; 21 submits, 3.7 s | The kill, at the highest load | The new leaders served after 2 s. The longest claims then failed twice more, 1.2 s apart, which fits members that leave a saturated gateway as silent. Most were for the shard whose new leader also led the ledger. |
| 10 claims, 3.5 s; 4 submits, 3.4 s | 5 to 12 s after that kill | The five other servers were saturated; one of their gateways left a ping unanswered for 0.8 s. |
| 4 claims, 3.2 s; 2 submits of 1.1 MB, 4.0 s | The zone is cut off | Leaders served after 1.7 s, but those claims were given up only after 2.7 s. That fits a claim's batch interval plus 1 s of silence. The submits were not traced; in an earlier run, such uploads restarted at another store. |
| 15.3 s; `mean` 22.7 s | Every server loses power, for 5 s | No majority. Registries took up to 8 s to start, or 15 s on the one core of `mean`, and elections 2 s. |

The record does not name a call's gateway, so what "fits" is inferred.

### The earlier runs of this version

| Source | Differences | Result |
|---|---|---|
| ac87be9 | Similar faults | Passed. In the join, openings took up to 8.1 s and submits 9.9 s. |
| 4d54874 | 80 ms between the servers too. A zone paused, then one killed; a one-way cut; an old disk; a restart on a full disk. | Passed. The zone's pause stalled claims 4.5 s and submits 7.2 s, and the join claims 8.5 s. |
| Just before 22b7431 | 80 ms between the servers too. 18 gateway kills; a zone loses power. | The audit failed, because that zone never restarted: the test had not synced its copies of `node.toml`. No other rule fired. |
| 00907c7, d148416 | The final run's faults | Passed, with the slow disk's stall. The kill stalled claims 4.9 and 4.5 s. The first batch's p99 was 7.9 and 11.0 s. |
| d148416 | As 4d54874 | Stopped unchecked, once it had shown the gateways' suspects |

No running client lost its lease in any checked run.

| Simulator | Fresh seeds | Failed |
|---|---|---|
| Four commits before d148416 | 20,700 | 33790078 |
| d148416 | 20,000 | 41050431, 41170175 |
| 996f28d | 20,250 | None |

Before 996f28d, batches of 250 or 300 seeds that had not ended in time were stopped, and are not counted.

Left out: a destroyed server and healing, clock skew, captured traffic, int8, the ratio limit on outliers, and a join that lasts for hours. The crowd brought ready tags, so
the key service was never saturated. The final source was not run with 80 ms between the servers.

## A wrong limit on the bias of one upload

One run reported a biased upload: the mean of one value's 250,000 copies was off by 0.0204 of the delta's root mean square, against a limit of 0.02. That limit assumed independent blocks, but all blocks of an upload share their inner signs.
Over 60,000 seeds, the same delta had a mean error below 0.00005, so the encoder is unbiased. Over 200,000 random deltas, 0.8% exceeded 0.02 and the largest error was 0.058, so a run of 100 updates would often fail.

Three limits replace it. An upload's scale must be right within 0.001, where the old limit allowed about 0.01. The mean error over 100 uploads must be below 0.004, instead of 0.02.
One value of one upload may be off by 0.08, which is wider. Inner signs per block should remove the heavy tails, but change the format; that was not tried.

## Version 0.5.0: exclusions, exact encodings and partitions

### Exclusions

Two members exclude lists of the running jobs' records, and of records that no job has yet. The operator lifts one member's exclusions after each list, and every third excluding process may be killed.
Only one id in 16 can be listed, and each submission records all such ids. So the rules on records need no sample, and the final sum stays exact.

| Promise | Rule |
|---|---|
| P8 | A record that is reported as excluded is in no accepted update that was sent before its lift began. One that is reported as trained is in an earlier one. No claim that starts after an exclusion's first answer wins. |
| P1 | Half of the probe's lookups omit `report_exclusions`. Their "done" needs an update or an exclusion, and then follows that state's rules. |
| P3 | When a client ends, each of its records is trained, or in a list that was not lifted before the client's last claim, registration or verdict. |
| P4 | A wait counts until the tag's exclusion begins. The claim of an excluded tag must still end in time. |
| P5 | "Excluded" needs an exclusion that is not lifted, and the expiry of every earlier claim. |

Two bugs were planted in a copy of the product, and each broke its rule: a shard that ignores exclusions in half of the claims, and a client that ignores lifts.

### Lossy uploads

The limits above missed an error of 2 to 8% in one upload, if it was orthogonal to the delta. A limit on the fraction of uploads above 0.02 would still miss a single one, so it was not built.
The upload has its seed, so the checker now encodes the trainer's delta itself, from docs/protocol.md, and compares the results. It also requires distinct seeds.
These are 2,084 random deltas and seeds, encoded by the product. Errors are relative to the delta's root mean square.

| Quantity | Maximum | Old limit | Now |
|---|---|---|---|
| Difference between the two encoders' means | 0.00005 | None | 0.002 |
| Standard deviation of a value's copies | **0.391** | 0.39, which one upload exceeded | The checker's own, plus 0.002 |
| Error of a rebased upload's mean | **0.021** | 0.02, which one upload exceeded | 0.08, as for any upload. **That is wider.** |
| Its component along the delta | 0.0014 | About 0.02 | 0.01 |

The last two rows also count the second quantization's magnitude. A rebased upload does not send the seed of its first quantization, so it has no exact comparison.
Its rule did not run in CI's workload, which has no long task. `--long-tasks` adds them, and the mutations rebase the first update.

### Partitions on one host

Loopback has no partitions, so machines.py puts each node into a network namespace. Each round combines a fault of a machine with one of the network, mostly on leaders' servers.
A round excuses a group's outages, until the cluster is healthy, only if it affects a majority of that group's replicas. Before 0.6.0, any round on two servers excused every group.
Likewise, an exclusion used to end P4 for its tags. Now only the time until its lift is excused, and a wait ends when the same process is answered "excluded". A mutation shows each rule.
A review compared both checkers on 100,000 random waits. The new one rejected 9,861 more, but passed 8 that the old one rejected: if an outage had extended a lease, it also subtracted an exclusion within that extension, which is up to one lease too much.
The delay now counts from the extended expiry, and none of those waits passes (`test_takeover_delay`).

Seeds 701 to 707 passed: three `sum` and four `mean` runs, with 53 rounds of faults, 23.9 million distinct records and 48 lifts. Two updates were rebased. The longest takeover took 2.3 s.
With 20% packet loss at one server, submits took up to 5.7 s; the host was overloaded, and they were not traced.
