# A backup that a run can continue from

## The problem

After the loss of all servers, the documented backup (the keys and an exported model) allowed only a new run, which trained every done
record again. A copy of running servers has the ledger, the shards and the stores at different times.

## Where to cut

The weighting and outlier state exist only for the last accepted update. The weights exist only at the end of a model version, which lags
under load. Only the last of these options was built; the others were rejected from the code.

| Option | Cost |
|---|---|
| Save the state with the older version and the pending updates | The stores delete an update once it is aggregated. They would need a hold with a timeout, and disk for every update during a slow backup. |
| Cut at a published version, and replay the weighting | The history lacks task reports and refused outliers, so the replay is not exact. |
| A log entry that freezes a copy on every replica | It survives elections, but adds replicated state that must expire. |
| **The leader copies the state, and reports no later update to the aggregator until a version ends there** | One extra version. An election repeats the cut. |

An aggregation in progress has read a count that is at most the cut's, so no version passes the cut. The limit ends with that publication, so an
abandoned cut needs no timeout. The existing retention of versions that are being downloaded keeps the blobs.

## Files or rows

The first plan was to copy the immutable index runs and ledger segments. But each replica merges on its own, so every merge and every election
would copy old tags again. Runs also hold tags from after the cut, and are hashed with a seed from the receipt key, which a new run replaces.

So a backup reads rows: the tags whose update number is after the previous restore point and at most the cut. It stores each tag once, in 24
bytes instead of 19, and compares the count per update with the ledger. A page is a range of key prefixes, equal on all replicas, so the server
keeps no cursor. A leader skips the runs whose values are all older; it knows that only for runs written since its start.

A restore writes each group's state as a snapshot at log index 1, so the servers have no restore code.

## Measurements

`benchmarks/backup_restore.py`: 40 million tags (960 MB), 4 shards, 3 servers, and up to 100 claims of 1,000 tags per second. The servers, the claims and the backup shared 4 cores and one disk,
on a busy machine (load average 47), and the files were in the page cache. A billion tags were not measured.

| Step | Seconds | Claims' p99 in ms |
|---|---|---|
| A plain synced write of 960 MB | 2.0 | |
| No backup | | 43.7, 16.8, 13.6 |
| Full backup | 5.6, 4.2, 3.8 | 43.7, 30.3, 22.3 |
| Backup without new updates | 0.8, 0.9, 0.7 | 19.1, 15.5, 14.6 |
| Verification | 0.11 | |
| Restore, with three replicas | 4.1 | |

The target was to raise the p99 by at most half. Two of three full backups missed it, with 80% and 64%. Reading one shard at a time instead of four
did not help: the p99 rose by 31%, 92% and 109%, and a backup took 26 to 35 s. That run had a load average of 90, and its restore took 12.4 s.

### Pacing

The leaders paced pages like a merge, but that pause ends as soon as their scheduler admits a step. The command now spaces its pages evenly. These runs had 8 to 20 million tags, everything on 3 cores, and a load average near 20.
The p99 without a backup was itself between 17 and 42 ms, so one figure says little.

| Tags per second and server | Rise of the claims' p99, each run |
|---|---|
| No limit | 32%; with 40 million tags and the earlier code 129%, 147%, 149% |
| 1,500,000 | 100% |
| 500,000 | 74%, 24%, 78%, -2% |
| 500,000, in pages a quarter as large | 53%; to a RAM disk 94%; under `nice` 66% |
| **200,000** | 23%, 15%, 49% |

I suspected the page size and the syncs on the shared disk, and the fourth row supports neither. So the default is only a low rate. It is a thirtieth of the disk's speed or less, which matters for the first backup and for the first after a leader's restart.
Without a limit, 55 million tags (1.3 GB) took 7.7 and 13.0 s, against 2.6 s for a plain synced write, and raised the p99 from 27 to 36 ms and from 28 to 335 ms. Their restore took 9.1 s.

Two regressions of my own showed here: streaming local files through obstore took 1.7 s to verify 20 million tags, against 0.18 s for 14 million with whole reads; and one imported constant loaded Numba into the command.

## Wrong guesses

- A restored `mean` run first differed from the original in 55% of its weights. The cause was the members' random int4 rounding. With exact uploads the two are equal bit for bit.
- That test still passed when the restore dropped the round's progress, so it now compares the updates' weights in the ledger too.
- The replaced cluster could go on writing to the backup directory. Its restore point then became the default, and its ledger counted as the source of
  revocations. A restore point now lists the runs that it supersedes.
- "Repeat the revocation before the first start" missed a member that the backup did not know, hence `--revoke`. That at first missed a member that had been added twice.
- Reading the members of every restore point let one damaged old file block all commands. The newest one already has them all.

## A second restore

A model testing the restore undid a run twice, and a member that was revoked in between came back: the backup directory knew nothing of the first restored run. Each restore now leaves an
empty file with its run id there. A later restore must account for every such run, by a backup of it, by `--previous-run`, or by the operator's confirmation.

## Buckets

| Library | Finding |
|---|---|
| `pyarrow.fs` | Already a dependency. Its interface has no conditional write, so two backups would need a lock file with a timeout. Not built. |
| fsspec | One more package per provider, each with its provider's SDK. Not built. |
| **obstore** | One wheel of 16 MB for three providers, with a write that fails if the file exists. |

Reads, listings and deletions use it for directories too. Writes to a directory do not: its local store has no option to sync, and a power loss could leave a damaged newest restore point.

A bucket has no `flock`, so the lock had to go. It protected one thing: pruning could delete an object that a running backup had just written. Now an object's name starts with the number of its restore point,
pruning skips numbers that no restore point has reached, and each number is created once.
The cost is that pruning can fail a concurrent restore of the pruned point.

At first, pruning deleted the restore point's file. A paused backup that was overtaken twice could then create that number again, and relied on listing its objects after the write. A review refuted that:
the pruning may delete the objects after this listing, and the backup may be killed before it. Four writers and a pruner ran as processes with random pauses, and were stopped for each verification.
In a directory, 14 of 456 numbers were at some time listed with a missing object. Now pruning replaces the file with a tombstone, so the exclusive write fails. Hourly backups leave 8,760 of those a year.
On a file system without hard links, the exclusive write was a test followed by a rename; it now creates an empty file first.

A digest is known only after the last byte, and a bucket has no rename. So an object is collected first, and tags are cut into objects of 8 MiB.

I tried to raise obstore's timeout of 30 s in the code. `client_options` discards the environment's options, and the same key in `config` panics. The operator sets `AWS_TIMEOUT`.

## Quota counts stay out of a backup

The quota limits the registry's operator too, who makes and restores the backups. Counts from that operator's file would be of its choosing, and even honest ones are too low by what was tagged since.
They stay with the key nodes, and `key import-usage` moves them. A truncated `node.toml` of an old key node used to fail the whole restore at its last step; now the new key nodes wait for that import.

## A revocation in the replaced directory

It printed "Revoked" while the member trained on in the restored run. A marker that `--previous-run` writes would miss the usual case, in which the old ledger answers and no directory is named.
So the restore tells that ledger, and a directory lists the backups that it has used, which record each restore. The command still revokes in the old run before it fails: that run may be the one in use.
A restore from another copy of the backup, while the old cluster is stopped, leaves no trace that the old directory could find.

## The heuristics that stay

I looked for code that `restore` makes unnecessary. `topology_restore.py`, the history marks and the check for forks also act when some servers return with old disks, which nobody announces with a command.
And `backup` needs cluster version 5, so a copy of the disks is the only backup of a run that has not been finalized. None was deleted.

## In the simulator

A seed with `--restore` is two runs. The checker takes the cut's updates from the first run's ledger and their tags from what its clients trained, never from the backup. In the second history those tags must be
done in every answer, and any other done tag needs an update of that history. A test flips one bit of each restored tag and changes each restored update, and the checker reports both.

## A billion parameters

One BF16 tensor of 1.12 billion parameters, whose version 0 has 4.5 GB of blobs. These are single runs on three cores of a busy machine, so only memory, bytes and roughly the CPU time are comparable. Writing and syncing a plain file there cost 1.5 CPU-s per GB.

| Command | Before: peak MiB; CPU-s; GB written | After |
|---|---|---|
| `init` | 2,259; 8.5; 4.7 | 235; 8.7; 4.7 |
| `backup` | 373; 18; 4.9 | 342; 23; 4.9 |
| `restore` to three hosts | 719; 89; 14.8 | 308; 13; 4.9 |
| `audit` of the running cluster | | 128; 1.5; 0 |
| `model export` | 145; 6.0; 2.2 | |

- `init` sampled a tensor at random offsets, and Linux maps each page's neighbours too. It now reads the sorted offsets in parts, and unmaps after each.
- `restore` read, hashed and wrote each blob once per copy, one at a time. It now reads four at once, and the copies for different hosts are hard links until they move. At 8 billion parameters that is 124 GB on the operator's disk instead of 371.
  With that change alone the peak rose to 1,085 MiB. We suspected the larger writes, but 574 were resident before the first: obstore streams a local file through its own threads. A directory is now read with plain reads.
- `backup` is unchanged, and costs about three times a plain write: it receives over TLS, hashes, and copies each blob through a buffer.

| Option for the restore | Verdict |
|---|---|
| Write one copy, and let the stores repair the others | Rejected. The run would accept updates while one disk's loss could take the model. |
| Each node reads its own blobs from the backup | Not built. It would need the backup's credentials on every server. |
