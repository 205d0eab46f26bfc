# A lone member's wait between tasks, and the export

**Problem.** The only member of a run waits for its own update to come back as a version. That took 1.7 to 1.9 s with 168 million parameters, and once 15 to 18 s with a billion; the goals are 1.5 and 8.
[Earlier entries](member-model-storage.md#a-member-alone-and-the-export) blamed the publication, from the sum of the slices' times.

**The limit.** A prototype without Raft, sessions, receipts and durable differences waited 0.8 to 1.0 s, and 4.9 to 5.3 s. The member's own kernels need about 1.3 CPU-ms per million parameters, or 0.22 CPU-s.

## The timeline

`benchmarks/lone_member.py` now divides each wait into four phases. These are the typical tasks before any change, in seconds:

| | Submission | Version | Download | Load | All |
|---|---|---|---|---|---|
| 168 million, an otherwise idle 32-core machine; five runs | 0.29-0.41 | 0.42-0.50 | 0.41-0.55 | 0.18-0.24 | 1.35-1.53 |
| The same in the machine's first run | 0.35-0.37 | 0.43-0.48 | 0.45-0.50 | 0.47-0.51 | 1.74-1.83 |
| 1 billion there; the third task of one run | 1.41 | 1.66 | 2.59 | 1.14 | 6.8 |
| 168 million, four busy cores, one aggregator and three stores; one run | 0.20-0.23 | 1.05-1.43 | 0.36-0.51 | 0.23-0.37 | 1.9-2.5 |
| The same with six aggregators and nine stores, as on 32 cores | 0.17-0.18 | 0.67-0.72 | 0.25-0.35 | 0.25-0.44 | 1.3-1.7 |

**The guess was wrong: on 32 cores the version is a third of the wait, and the member's own work is the rest.** I had planned to pipeline the fold, and dropped that. Three tasks are not typical:

- **The second submission** took 1.0 s, and 6.2 s with a billion. Its delta equals the model, so the client compares the two in full, which it did on one thread.
- **Every fifth version stores its anchor,** and takes 0.62 to 0.81 s. Every sixteenth is a checkpoint, which these runs did not reach.
- **Memory that the virtual machine has not used yet** makes a load 2.5 times as slow, as in the second row. The first two loads of the billion took 3.9 and 2.3 s.
  In a profile on the busy machine, which returns free pages to its host, zeroing new pages had 60% of the member's samples. That probably also explains [the load of 4.3 billion parameters](member-model-storage.md#memory-and-disk-at-billions-of-parameters), which was not profiled.

The first download of a run took 0.22 s, and the later ones twice that. They also write the previous step into the anchor file, which a task of over 2 s does during its training.

## The changes

- **A member that waits for its own update writes the pending step meanwhile.** It is idle then, and the write is shorter than the version. Whatever is left when the version arrives, the download writes as before.
- **The full comparison of a delta with the weights uses the codec's threads,** and copies no F32 piece.

| Seconds at 168 million, three alternating runs of six tasks on 32 idle cores | Before, d2cb6c87 | After, 19ca7b4a |
|---|---|---|
| The download of tasks 2 to 6, which the first change affects | 0.36-0.55 | 0.19-0.31 |
| The second submission, which the second change affects | 0.99-1.21 | 0.55-0.66 |
| The wait: median (range) | 1.68 (1.26-3.33) | 1.26 (1.09-2.40) |
| The same without each commit's first run, in which the machine's memory was new | 1.48 (1.26-2.34) | 1.27 (1.09-1.60) |

**With the changes, 15 of 18 tasks met the goal of 1.5 s.** The billion was not run again.
Without them, the typical task met the goal of 1.5 s or missed it by 0.03 s once the machine's memory was in use, and the machine's first run, every fifth task and the second one missed it. One task of three met the goal of 8 s.

## The export

An export made a checkpoint due and waited for it, which took 3.4 to 3.8 s, against 2.4 to 3.0 s when every version was stored.

| Option | Verdict |
|---|---|
| **The operator reads a logged version from the owners' memory,** and verifies the published digests | Chosen. It stores nothing, and the invariant is untouched, since the version is published already. After any miss, as when the next version replaces a slice, the export waits for a checkpoint as before. |
| Replay a missing slice instead | A replay took 30 to 60 s per slice at 8 billion parameters, and the next version replaces all slices at once. |
| Download a checkpoint's slices as they are written | They have no published digests yet, and the disks would still write three copies first. |
| The same for members | They reach only gateways and stores, and 4,000 downloads would stop the folds. A member's exact download still waits for a checkpoint. |

Three alternating runs on the 32-core machine took 2.9, 2.9 and 3.4 s instead of 3.8, 3.4 and 3.7. One export of a billion parameters took 17 s.
The limit is the disk: `dd` wrote and synced 397 MB/s, which is 1.7 s and 10 s for the file. The benchmark's member has left by then, so the servers also write the run's final checkpoint to that disk.

**Metadata.** A model with metadata was downloaded to a temporary file, and copied behind a longer header. The download now starts at the offset that the metadata needs, and the header's start is written last.
The metadata is padded to eight bytes, so that offset does not depend on the schema, which a member does not have yet. Only an adapter's file, a Transformers model with another saved layout, and the names of release 0.3.0 still need a second copy.

## Not built

- **Keeping the buffer of deleted weights at any size,** also with `MADV_FREE`. It would remove the zeroing, but a trainer that has copied its weights would seem to hold a second model, and schedulers that read the resident size would end it.
- **Eight threads for a member's passes instead of four, and syncing an export during its download.** Both could shorten a phase, but they were not timed, so they are not in the product.
- **More slices in progress.** With one aggregator on four cores, a slice waits for the stores during 45% of its time, and six aggregators took 0.7 s instead of 1.05 or more. On 32 cores it [gained nothing](model-checkpoints.md#logged-anchors).
- **The aggregators take 4.0 CPU-s per version on 32 cores, and 1.7 on four,** with the same processes. That was not profiled. With one aggregator, the kernels had 34% of the samples, BLAKE3 12%, the interpreter 25% and Linux 16%.
