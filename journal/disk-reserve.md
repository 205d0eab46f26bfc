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
