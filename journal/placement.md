# Placing and moving replicas

## Problem

The shard count is fixed, so a cluster grows by moving replicas. At 80 billion tags on 192 shards a replica is about
10 GB, so every needless move costs most of a minute of a disk. And a shard's leader does all of its lookups on one core,
so the process with the most leaders sets the cluster's throughput.

## Options

Adding nodes to an existing placement. "Share" is the least number of moves that gives the new nodes an even part.

| Nodes × processes, shards, added nodes | Share | Rendezvous hashing: moves (leaders per process) | Greedy, from scratch: moves | **Local search from the current placement**: moves (leaders) |
|---|---|---|---|---|
| 3 × 2, 12, +3 | 18 | 14 (0 to 3) | 27 | 18 (1) |
| 6 × 4, 96, +1 | 41 | 39 (0 to 7) | 258 | 41 (3 to 4) |
| 24 × 8, 192, +1 | 23 | 27 (0 to 4) | 528 | 23 (0 to 1) |
| 24 × 8, 768, +1 | 92 | 89 (0 to 9) | 2,256 | 92 (3 to 4) |
| 24 × 8, 192, +24 | 288 | 303 (0 to 6) | 528 | 288 (0 to 1) |

Hashing needs no state and moves little, but with about one shard per process it gives some process four leaders where
the mean is one. It stays in use for blobs, which are many. A fresh greedy plan is even but moves nearly everything. The
local search is one function for the first plan and every change: fill each group greedily, move one replica at a time
while that lowers (same-zone pairs, process load, node load), then even out leaders along augmenting paths.

What each refinement gained:

- **Break ties between source processes by their node's load.** The first version sorted by process load only, took
  several replicas from one node, and then moved more to even out the nodes: 49, 36 and 150 moves in the three "+1"
  rows, against 41, 23 and 92 now.
- **Skip a replica whose lower bound shows no gain,** and count zones once per search. Doubling 24 × 8 took 4.1 s and
  takes 0.3 s. This matters because the plan is computed in the process that leads the ledger. 4,096 shards on 512
  processes still take 15 s, in a worker thread.
- **The ledger does not count as load,** and moves only for a better zone. Counted, it would let one process have four
  shards while another had two and the ledger.

## Who drives a change

An operator's command only marks processes in the topology, by compare-and-swap: *inactive* when added, *retiring* when
removed. The process that leads the ledger does the rest from one round of status requests, and keeps only timers. So
an interrupted command or a change of leader leaves nothing half done, and replacing a dead node is the same code as
growing: a process that stays silent becomes inactive, and one that responds becomes active.

- **A new node is inactive until it responds.** Otherwise, adding three machines whose directories are still on the
  operator's laptop would give half of all blobs two unreachable stores of three, and stall their uploads.
- **An old replica is released only when the leader reports the committed voters and every voter has the new topology.**
  A voter with the old topology, once elected, would move the membership back to a replica that had just been deleted.
- **A retiring store leaves when each needed blob that it holds is on all of its new stores.** Waiting for every blob to
  have all copies may never end under load, since the newest one's last copy is in flight. A majority alone would often
  hold at once, and drop a copy.
- **`node replace` keeps the name and the address.** It then needs no topology change, so it works while the ledger
  itself waits for that node. The same name at a new address was rejected: if the old machine came back, two processes
  could vote as one.
- **The failure timeout is 300 s.** A rebuild of a full node takes far longer than a reboot, so reacting sooner gains little.

## Bugs found

- After 3 → 6 → 3 with all the original servers removed, running clients had followed the topology, but a client that
  started from old credentials could not: it asked only registries. It now falls back to key services and aggregators.
- Growing from one node to three, `node add` said "Done" while the model was on one store of three, because no replica
  had to retire. An audit right afterwards found it. The command now waits for the blobs and for the new voters.
- A removed node's certificate could read every pending update and set the topology for two more years; the guide only
  said to erase it. The topology now lists `removed_nodes`, and each process refuses them. Refusing every node that is not
  in the topology was rejected: a process with an old topology would then ignore the new voters that it needs.

## Rebuild rate

The runs are in docs/performance/rebuild.md at commit 4c48f5f. We expected the throttle to trade rate for latency. On shared cores the runs at 64, 96,
256 and 1,024 MiB/s did not show that: the noise between runs was larger. The throttle is per receiving replica, so a node
with 24 replicas is hardly throttled at all; a budget per process or node is the next thing to try on separate machines.
