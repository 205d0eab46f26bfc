# How much disk a store reserves for the next version

**Problem.** Only the publication of a version frees updates, so a store refuses updates that would leave no room for one. Since K195 it kept room for every copy of a quorum,
as if all stores shared one disk. With a billion parameters on nine machines, each store demanded 45 GB, although a version puts 5 GB on each. At 8 billion it would be 360 GB.

| Option | Versions per disk, nine nodes in three zones | Verdict |
|---|---|---|
| Every copy of a quorum | 3 | Kept for the nodes of one host. |
| The mean, after the loss of a zone | 0.5 | Unsafe. With all aggregators in one zone, the other takes two copies of each slice and fills up, and the remaining slices have no second zone. |
| One copy | 1 | Safe for the next version alone, but it does not shrink with the cluster. With five nodes, repairs after the loss of two would take 0.4 of it. |
| **A bound for any placement, plus the repair of the newest version** | 0.92 | Chosen. It is 0.25 for 30 nodes, and 1 instead of 2 for three. |
| Fixed stores per slice | 0.33 to 0.5 | Not built: an upload could no longer leave a slow store. |

**The bound.** A slice finds no quorum only if too few nodes have room, or if all of those are in one zone. Each case needs a known number of full nodes, which together hold at most two or three copies
of each slice. A reserve above that quotient therefore excludes the case. `tests/store/test_version_share.py` places slices on the fullest stores, after random losses, for seven topologies.

**Cost.** Nodes count as sharing a disk only if their addresses have one host. Containers with addresses of their own on one volume reserve too little, and need `store.min_free_bytes`.
Exchanging the boot id and the device number would detect that, but a store would have to guess for every peer that is down when it starts.

## Undersized disks

**Problem.** 8 billion F32 parameters needed 96 servers with 23.9 GB free, and logged no version even there. On 51 servers, each needed 37 GB: 17.2 for the bound above, 4.4 for two updates of the unsampled size, 12.7 for four versions, and the rest for updates.

**The limit.** The old and the new checkpoint must coexist, in three copies: 30.1 bytes per parameter, or 14.2 GB on each of 51 servers. After the loss of a zone, 34 servers would hold 21.3 GB each, and have 1.5 GB for all updates and retained versions.
So no reserve lets these disks continue without a zone. Demanding one only turns a possible stall into a certain one.

| Change | GB per server of 51 |
|---|---|
| A disk that cannot keep the reserve for an outage keeps its share of one copy per zone. | -10.3 |
| If most disks are such, two checkpoints are retained instead of four, and the first version is not one of them. | -3.8 |
| The margin for a replica has the size of the update at hand, which sampling makes 32 times smaller. | -4.3 |
| The log grows until it has half of the room for updates, instead of needing a second reserve. | -17.2 for logged versions |

That leaves 16.1 GB for versions and 6.8 GB for updates, of which the log gets about three versions of 4,000 members (calculated).

| Option | Verdict |
|---|---|
| A fixed reserve of the mean share | Rejected. A store with many slices of the newest version has less than that, and updates fill the others up to theirs, so the sum falls short. |
| **A quota for versions, of which the unused part is reserved** | Chosen. A store with few slices reserves what the others lack, without any message. |
| Placement by reported free space | Not built. A full store refuses, and the upload moves on. The quota makes that safe. |
| One continuous rule, in which updates may take a version's bytes from the outage's reserve | Rejected. Clusters that survive an outage today would stall in one. The price of two regimes is that a disk just above the threshold has less room for updates than one just below. |
| Staggered checkpoints | Not built. They would save 6 GB more, but [no version would be stored whole](model-checkpoints.md#choices). |

**What failed.** `tests/simulation/test_undersized_disks.py` had nine disks of 125 bytes per parameter in all (now 118), against the 145 of the 51 servers. Its small slices go to fixed peers, so some disks fill up completely.

- At first any store's refusal ended the log, and 21 of 28 versions were checkpoints. Now that takes most stores, or 5 s without an accepted update.
- Then 14 of 24 were: superseded blobs, which are deleted only as updates need their space, had counted as used.
- Then 7 of 20 were: reports and refusals from during a checkpoint demanded the next one. Now 3 of 19 are.
- The stores of a host estimate its usage from their own. One that held more than the others reserved too little, and a test with five stores on one disk stalled. No reserve is now below the share.

With five members and a zone down, the versions stop, as calculated. They continue when it returns, and no update is lost. With 24 stores, 192 slices and 145 bytes per parameter, all 15 versions of a segment were logged.

## After an outage

**Problem (K950).** The start check assumed even shares. A checkpoint that was written while one of three stores was down lay wholly on the other two. They then lacked their reserve,
and only a checkpoint with a new update could have moved the copies. An outage of 20 s stopped the run for ever.

**The rule.** Every publication must leave a quorum of stores that accepts an update.

| Change | Why |
|---|---|
| On several hosts, a run starts only if a quorum of stores has its whole quota, and the sum covers the state of many members. | With three or five stores, the quota is a whole copy, or 35 bytes per parameter. No placement can then exceed it. |
| An undersized store takes at most the fraction of a version of which it could keep all retained ones, and at least its share. | With zones, six stores could otherwise take half of a checkpoint each. The ledger counts only that room, so versions stay logged. |
| A store above its share gives up as much of its reserve as two updates need. | The last blob may exceed the limit, and the stores below their shares reserve the difference. |
| A disk is also undersized while its copies displace the reserve for an outage. | By calculation, the same stall existed just above the threshold. |
| When a slice finds no room for 10 s, the ledger tells all stores to withdraw that attempt. | See below. |

| Option | Verdict |
|---|---|
| Move copies to the returned store | Not built. A publication fixes its receipt stores, so each move would need a log entry. |
| No minimum reserve for a store above its quota | Rejected. The returned zone would have all the room, and a quorum needs two zones. |
| Refuse every shape that cannot checkpoint without a zone | Rejected. That excludes 8 billion parameters on 51 servers. |

**What failed.** The sweep killed a zone of nine simulated stores for 20 s, with three members and disks of 12 to 13.5 bytes per parameter.

- With only the limit, 2 of 16 runs stalled. In one, the checkpoint was retried without end. Each store withdrew its slices at its own time, and a trace of a similar run showed up to six copies of a blob. Withdrawing together ended that stall.
- In the other, six stores were up to one blob above their shares, and the rest formed no quorum. That led to the smaller reserve.
- Then 2 of 24 runs stalled, both at 12 bytes, which is the quota without any slack: indivisible blobs found no packing. The start check now demands the room of one more blob, or 12.9 bytes.
- Then 72 of 72 runs with three, five and nine stores passed, but 3 of 48 further ones stalled, all at 12.9 bytes. The limit kept nearly empty stores from taking what the fullest ones could not. It is now lifted for a version that was blocked while all stores were up.

Those three seeds then passed, and so did all 22 runs of another sweep at 12.9 bytes that had finished at its timeout.
That is evidence and no proof: with zones, the placement is greedy, and a failed attempt is repeated.

**Cost.** Three or five disks need 35 bytes per parameter instead of 22 or 24. 96 servers need 14 GB each at the start instead of 11.5, and 48 need 22.5 GB.

**Shared disks (K951).** A store estimates its host's capacity from its own bytes. With more than the mean, it took an undersized disk for a large one. Once two of three did, the ledger retained a third checkpoint, and all refused updates.
A disk now becomes large enough only if the free space and the store's own bytes prove it.
