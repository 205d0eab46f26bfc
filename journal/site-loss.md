# Versions after the loss of a site

**Problem.** In the first runs with 8 billion F32 parameters on 72 servers (477 slices), versions stopped twice.

| Run | What happened |
|---|---|
| The site with the active aggregator was cut off, after 15 logged versions of 1,230 updates | No standby took over for 91 s. Two then stayed active for 7 minutes. About 300 slices were loaded for 159 lost ones, at 2 to 4 per second. The checkpoint was not published within 8 minutes, and healing then filled the disks of 24 GB. Renewals overloaded the ledger at the same time. |
| No fault | Five aggregators uploaded version 0, which kept six copies. During a checkpoint the ledger changed its leader, and nine became active. Aggregators grew to 7.9 GB with a budget of 5 GB, and 46 were killed. |

**The limit.** A lost slice needs its checkpoint of up to 0.2 GB and 0.17 GB of updates, and about 7 CPU-seconds, estimated from the healthy folds. Each of 48 survivors takes 3.3 slices.
That is 10 to 25 s on their links and three cores, so it fits between two versions if it starts at once and nothing is done twice. Most causes below are repeated work.

## One active aggregator

Standbys probed each other, and only once a version was due. Under load a probe timed out, or the active one had missed a deadline, and nothing ended the competition before a publication.

| Option | Verdict |
|---|---|
| Probe earlier, and let the later name yield | Built first. It keeps the timeouts between all pairs of aggregators, and a yield discards work. |
| A log entry names the aggregator | Rejected on paper. A publication is a compare-and-swap, so the name needs no durability, and it would add a stored format. |
| **A lease in the memory of the ledger's leader** | Chosen. Every aggregator has one long poll of 1 s there. The lease lasts 3 s, and a new leader confirms the first incumbent that it hears. |

A stalled holder is replaced by a standby of another zone, and a holder with a defect by one without. From the second change without a publication on, each doubles the lease, up to 48 s, so an overloaded ledger cannot keep it moving.
Standbys no longer read the whole version every 2 s. Cluster version 5 still probes, because its ledger may be of release 0.6.0.

## No work twice

A fold replaces its base in the owner's memory. So every second request for a slice cost a replay: from another active aggregator, from a successor, or after a refused publication.

| Rule | Without it; with it, in the simulator |
|---|---|
| The lease, and early folds as soon as an owner is silent | With a zone lost and no update pending: no active aggregator for 40 s; one within 10 s, and each of the 8 lost slices replayed once before the next version |
| The time of a load does not count as an owner's delay. It had made the new owner look slow, whose slices then moved on. | One owner of 2 slices lost: 16 replays; 2 |
| A successor asks the owners what they hold | The active one dies with 3 slices, after three others have restarted: 15 replays; 3. This includes the previous rule's gain. |
| A successor repeats its predecessor's requests, which the owners answer from their results. It may also continue the segment. | A checkpoint; a logged version, with one upload of each blob |
| A new attempt keeps the cut, and uploads the result that is in memory | Four publications fail once each: 4 replays of every slice; none |
| After a refusal, only the slices with lapsed receipts are uploaded again, up to four times | On 72 servers, two refusals had each repeated 380 GB. |
| A move must also repay the repeated fold, and a replay counts 10 ms per update | On 72 servers, 12 owners had lost their slices 38 to 44 s into a checkpoint. |

The simulated runs have 12 aggregators, 24 slices and replays of 20 s (`tests/simulation/test_site_loss.py`). With the first five rules, the 72 servers were restarted in the stalled checkpoint.
They had one active aggregator at a time, stayed within their budgets, and replayed and stored all 477 slices in 140 s. The lease changed hands five times in three minutes, beside nine elections of the ledger.

A replay now reads its updates as one stream, beside the checkpoint and the arithmetic. Before, each logged version's reads waited for the previous one's result. That gain was not measured.
A replay still has one short read per update, and the read window falls to 1 MiB while replies take over 0.5 s. A request for many ranges at one store would be the next step.

## The memory was in reference cycles

The first guess was that several active aggregators bypassed the budget. But the slots bound all requests, and the cache stayed at 1.7 GB while the process grew with each load.
The check for a lagging call and the race between replicas were closures that referred to themselves, and held each chunk and each uploaded slice.
A server [collects old cycles](scale-latency.md) only when its number of objects has grown by 75%, which large buffers do not cause. So every transfer that outlived one young collection, 0.1 s, stayed in memory. The cycles no longer hold payloads.

## Space

| Cause | Rule |
|---|---|
| With two zones left and three copies, the formula gave each disk a whole checkpoint as its share. From the start of healing, a disk of 24 GB had to keep 125 GB free. | The two zones share three copies. If that quota exceeds an undersized disk, it keeps the earlier one. |
| Copies of the newest version could take all but 256 MiB of a disk, and those of updates the room for new ones. | A copy that replaces a lost store's, while two others remain, leaves the reserve and a quarter of a checkpoint's share for updates. Without that rule, two of six simulated stores refused updates after healing. |
| Each store healed with four transfers, and fetched a chunk before each refusal: 11,000 times in a minute. | One transfer, for a quarter of the time, after the urgent repairs and a check of the space. The next checkpoint replaces those blobs anyway. |
| A checkpoint that cannot fit fills the disks, and blocks the logged versions behind it. | While stores are missing and the others report less room than its upper estimate, versions stay logged beyond a segment's limits. A checkpoint is attempted once uploads are blocked, or on request (K975). |
| A store kept every copy of a published blob. | It deletes one that is assigned to other stores, once all of those confirm theirs. That also covers healed copies after a site's return. |

A blob with one remaining copy is still repaired at once, even into the reserve: a stalled version costs time, and a second failure would cost data. An operator's removal of a node is not slowed either.
None of the rules of the last two sections has run on separate machines.

## A replica of the previous release

The rolling upgrade's test lost its aggregator once, after a server had returned with a disk image of 0.6.0. That run's log was not kept. Such a replica cannot decode the lease request, and answers with an error that
is not retried. In the simulator, that answer ended every aggregator. They now ask again.
