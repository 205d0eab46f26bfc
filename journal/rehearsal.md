# The rehearsal of the second target

## The question for separate machines

Do nine servers carry the target's model traffic, 1.1 billion parameters/s each way and 100,000 records/s, between sites 30 to 80 ms apart, through the loss of one?

One host cannot answer it. There, nine servers passed the whole rehearsal at 15% of that load on ten cores, but loopback has no latency, a lost site's cores go to the survivors,
and the members' own codec work takes more cores than the servers. The smallest cluster that answers it has nine servers and nine load machines of 8 cores:
the members need about 20 cores for the codec, and 115 MB/s per load machine.

**The answer is yes with nine servers, and 92% with six**, after two fixes. [The figures](#the-figures-of-the-third-run) are those of the third run. The 18 machines were held for 61 minutes.

## Design

| Question | Choice | Rejected |
|---|---|---|
| 4,000 trainers or fewer? | 400, beside 3,600 sessions with an open task, as in the model benchmark | A client keeps about 10 bytes per parameter on disk. For 4,000 the model would shrink to 2% of the target's, with 50 times its requests. |
| How do machines agree on the next step? | Each reads the cluster: a node upgrades when its predecessor reports the new release, the site fails when the ledger has a restore point, `pause` ends the load. | A schedule by the clock. The upgrade took 32 to 284 s, depending on the size and on the kernel cache. |
| How is a site lost? | SIGSTOP, and later SIGKILL and an empty disk | SIGKILL alone resets the connections, so that no timeout would be tested. The kernel still acknowledges packets, which a real outage does not. |
| The members' release | The current one | Clients of 0.4.0 would all restart when the features are enabled. `test_rolling_upgrade.py` covers them. |

The first version downloaded only 1.3 to 1.8 of 2 bytes per parameter: a prefetch that found no new version reused the cached model. The report's bytes per parameter showed it.

## Three runs at the target's load

| Million parameters/s; longest wait of a running trainer | Before | With K292's fix | With both fixes |
|---|---|---|---|
| Full load | 1,091 at first, then stalls of 20 to 40 s | 1,085; 3.7 s | 1,083; 8.9 s |
| A site is lost | 32; 71 s | 778; 27 s | 1,032; 13 s |
| It returns | Not healthy within 4 minutes | 1,018; 24 s; healthy after 30 s | 1,064; 16 s; healthy after 131 s |
| Backup | 85 s | 23 s | 36 s |
| Checks | Not reached | 28 million records, no violation | 42 million, none |

Each is one run, and up to 40% of a machine's CPU time was stolen, so small differences mean nothing. The third had an extra log line per folded slice.

### K292: aggregation was bound by latency

The first run looked healthy for a minute. But the aggregators used under a tenth of a core each, and folded about 30 of the 67 updates a second. Once a round was missing, every task waited.
A short phase would have hidden this, so the report now has the highest staleness.

An aggregator read 8 MiB of update slices, 15 updates, and began the next batch when the slowest read had ended. Each read went to a random one of the three copies, because the reader did not know its own node.
On loopback neither costs anything. Now it prefers its own node and zone, and reads up to four batches at once, or one if the chunk window has shrunk on a slow link.
A slice of 250 updates then took about 1 s. The two changes were not measured apart. Locality alone cannot suffice, since both further copies of an update may go to one zone.
The target's model has nine slices per aggregator, of which four run at once, so it would have suffered less than this one with a single slice each.

### K293: five standbys took over together

The lost site had the active aggregator. Standbys waited 2 to 2.5 s at random, and then asked all peers whether one was active. That took the whole timeout of 1 s for the silent ones,
so the other answers were older than the jitter. Five of six became active, and each had every slice computed, on links that were already full.
Each also waited 14 s for the slices that it had given to silent peers: a peer was given up only when the scheduler's own worker was idle.

Now the standbys take turns by name, and ask the responding peers again. A peer that has answered no ping for 2 s loses its slices, and gets none while it is silent.
In the simulator, 32 computations of 8 slices became 8, and the last began after 1.5 s instead of 14. On the machines, one aggregator took over, and had reassigned the slices 7 s after the loss instead of 16.

## What remains

| Wait | Evidence | What might help |
|---|---|---|
| Uploads of up to 13 s while the site is lost | The busiest server offered its tunnel 450 to 500 MB/s, of which 420 to 430 left. The median upload rose from 0.9 to about 2 s. | The planned 10 Gbit/s; gateways that serve the current difference from their own node instead of relaying it. |
| Uploads of 11 to 13 s that were in flight at the loss | Not traced. On one host they took 2 to 5 s. A guess is two timeouts of 5 s in turn, for two stores of the lost zone. | |
| 16 s for a version, 70 s after the site's return | A version ends with its slowest slice. The same 1,219 updates took 4 s on one machine and 35 s on another, so each version was larger than the last. | Giving a slow peer's slice to an idle one before it takes three times the slowest finished slice. |
| Up to 26 s for a new member's first task | It downloads 2.4 bytes per parameter, with a window that starts at one chunk. Not traced further. | |
| 1 to 2.4 s after `feature enable` | Each load process's event loop stalls once, for 1 s with cached kernels and 2.4 s without, presumably to load the new codec. | |
| `status` reports that a server "loses packets", and advises removing it | The tunnels lost packets under load, and gateways retransmitted 5 to 16% of their segments. | |

Wrong guess: that the aggregators' chunk window collapses under congestion. It had all 8 chunks at the end of the three slowest folds, though only 2 at that of the fourth.
The slow aggregators were on three of the four machines with the slowest tunnels.
An earlier rehearsal saw a member wait 29 s during the upgrade, which did not recur. This one does not count the end of a corpus, where a member waits for a killed member's lease of 30 s.

## The figures of the third run

It upgraded from 0.4.0 to 0.5.0, with a tenth of the target's model, 400 production clients and an empty index. The command is now `benchmarks.full_size --previous-python`.

Nine servers and nine load machines of 8 cores. Round trips took 30, 55 and 80 ms between the sites, and 30 ms from the members. The machines' speeds differed, and they were connected by tunnels that carried
260 to 530 MB/s of plain TCP each. This is one run, of 42 million records, with `--stores 2 --previous-load-ratio 0.2`; the two earlier, worse ones are above.

| Phase | Seconds | Records/s | Million parameters/s | Server CPU-s per million records | Longest wait for records; a download; a verdict, in s | Trainers' idle time per task |
|---|---|---|---|---|---|---|
| Release 0.4.0, at 20% of the load | 60 | 20,100 | 226 | 378 | 0.1; 4.2; 3.5 | 1.5 s, 0.5% |
| Rolling upgrade | 189 | 19,800 | 222 | 459 | 0.1; 3.4; 5.4 | 1.3 s, 0.4% |
| Finalization | 19 | 19,300 | 218 | 326 | 0.0; 2.3; 4.7 | 1.7 s, 0.5% |
| Features, and rising load | 63 | 37,100 | 421 | 182 | 0.8; 5.2; 5.3 | 1.3 s, 0.8% |
| **Full load** | 60 | 95,300 | 1,083 | **122** | 1.1; 8.9; 5.5 | 1.6 s, 2.5% |
| Backup | 40 | 99,900 | 1,154 | 128 | 0.1; 5.0; 11.3 | 1.2 s, 2.0% |
| **A site is lost** | 60 | 91,200 | 1,032 | 110 | 1.5; 11.4; 13.2 | 2.5 s, 3.8% |
| It returns empty, until `status` is healthy | 131 | 93,800 | 1,064 | 137 | 1.5; 16.4; 13.3 | 2.2 s, 3.4% |
| Afterwards | 60 | 98,400 | 1,113 | 129 | 0.1; 5.9; 6.5 | 1.4 s, 2.3% |

- A wait counts in each phase that it overlaps, so the backup's 11.3 s are due to the lost site. A new member waited up to 26 s for its first task. The longest claim took 3.9 s, including its deliberate delay for batching.
- The percentage is of the task duration at which 4,000 members would make that phase's updates. A trainer shortens its next task by its waits, so that they do not lower the load.
- Release 0.4.0 was not tried above 20%. Its cost per record includes five times the share of the 4,000 sessions' fixed cost.
- At full load the servers use 11.6 cores: stores 6.1, registries 2.3, gateways 1.8, aggregators 1.1 and key services 0.3.
- **The network is the bottleneck without a site.** The busiest server sends 286 MB/s with nine, and 383 with six, where its tunnel drops packets. The aggregators then fell more than one round behind, which caused the wait of 16 s.
- `bodega audit` took 4 minutes, because it reads the retained models one chunk at a time.
