# How a member keeps its model

**Problem.** A member decoded each version into a file, and gave the trainer a private mapping of it. With the previous version's file and the anchor, that was 10 bytes of disk per F32 parameter, of which each task wrote 6.
At 8 billion parameters, that is 80 GB, and 48 GB of writes per task. A member also encoded every block of its update, and then sent one in 32.

**The limit.** A member must keep the anchor, 2 bytes per parameter, and each round's step changes all of it. The running task's base must stay readable until the submission, because the update is the trained weights minus that base.
A submission must read every weight once, or a NaN outside of the sample would go unnoticed.

## The design

A version is kept as it was downloaded: the anchor and a difference. Any range of it is decoded when it is read.
The next step arrives while a task still needs the older anchor, so it stays *pending* beside the slice, and is applied at each read. The download after that writes it into the file.

Each read checks XXH3 checksums of 32 KiB, taken when the slice matched its digest. So a damaged file never gives wrong weights: a first load downloads the slice again, and a submission fails with the cause.
That last case is a loss against the old design, whose copy had no name that anyone could overwrite. Deleting the directory is harmless, as before.

A blocking `submit` asks the ledger for its sample first. It then sums the squares of all weights, which proves them finite, and decodes and encodes only the sampled blocks. After a refusal it encodes everything from the same arrays.
A few probed values show whether a trainer has broken the rule that they stay unchanged. A background submission must release the arrays, so it still encodes every block, above 256 MiB into a file.

| Option | Why not |
|---|---|
| Write each new anchor to a second file | 4 bytes per parameter. It would save two of the three applications of a step. |
| Write the step into the file during the load | 16 GB of writes while the trainer waits |
| Check the digest only when a step is written, a round later | It saves one application, but a task could start from an anchor that nobody has verified. |
| Rewrite the file every second round | It halves the writes, but exceeds 3 bytes, and a restarted member downloads a step twice. |
| Undo a step to get the old base | Each step is rounded to 16 bits, so it has no inverse. |

The third was [built later](#two-applications-of-a-step), and the others were not.

## Results

`benchmarks/member_model.py` with 268 million parameters, a divisor of 32 and versions of one bit. These are single runs on three cores of a busy machine, and the same run varied by a third.
The earlier code needed a changed copy of the script. Spools keep their first 32 MiB in memory, which lowers the disk's figures at this size.

| | Before | Encoded model, and only the sample | 1.07 billion, in one tensor of 4 GiB |
|---|---|---|---|
| Bytes of disk per parameter; written per task | 10.0; 6.0 | 2.3; 2.2 | 2.7; 2.35 |
| MiB beside the weights, with the benchmark's own data | 226 | 375 | 355-479 |
| CPU-ms per million: download | 3.1 | 3.0 | 2.2 |
| Load, and the trainer's first write to every weight | 3.4 | 1.8 | 4.0-5.6; new pages are slow on this virtual machine |
| Encoding a delta | 0.61 | 0.40 | 0.29 |
| Encoding weights | 0.97 | 1.12; 0.71 once only the sampled blocks of the base were decoded | 0.72 |

With 3 bits and no sampling, the 1.07 billion took 3.2 bytes of disk, which misses the goal of 3: two differences are 0.78, and two steps 0.53.
Alone on one core, the kernels take 0.33 CPU-ms per million to apply a step, 0.29 to decode, 0.41 to encode, 0.32 for BLAKE3 and 0.16 to read F32 weights once. That last one is the limit of a sampled submission.

Three alternating runs of only these changes, on an otherwise idle 32-core machine:

| | Before | After |
|---|---|---|
| `lone_member.py --parameters 168000000 --tasks 4`: submission, median and range | 0.72 s (0.63-1.05) | **0.36 s** (0.31-1.07) |
| Until the next task has its model | 1.81 s (1.50-4.14) | 1.85 s (1.60-4.96) |
| `bodega bench --scenario model --sessions 1100 --rounds 0 --duration 6`: members' CPU-ms per million | 14.5-15.6 | **22.2-23.3** |
| A task's wait there | 0.28-0.32 s | 0.51-0.58 s |
| Servers' CPU-ms without the registries | 3.0-3.5 | 3.3-3.5 |

**The model benchmark got worse.** Its members never touch their weights, so the private mapping was free for them, whereas the load now fills new memory. They also apply each step three times instead of once.
A trainer that writes its weights saves more than that, by the first table. Threads added a third to the load of so small a model, so they now start at 64 MiB; the 32-core run was not repeated after that.

I had expected the encoding to be most of a member's time. It was under a seventh in the first table, and the passes over the anchor and the page faults are the rest.

## The cost in the model benchmark

**The limit.** Alone on one core, with the data in its caches, a million parameters take 0.41 CPU-ms for a step, 0.35 to decode, 0.26 for BLAKE3, 0.06 each to read, write or sum the squares, and 0.04 for the checksums.
A task's passes add up to 1.4 with one application of the step, and 2.3 with three. That omits the network and the claims.

**The profile.** With 8 active members on four busy cores, a member took 11.4. The Numba kernels had 25% of the samples, the interpreter 24%, the zeroing of new pages 12%, and `memmove` 5%. These changed:

- A client keeps the buffer of deleted weight arrays for its next load, and its three slice buffers for the next download. The zeroing left the profile's top 20.
  Each of the two pools keeps at most 128 MiB, so weights above that get a new buffer as before, and the gain does not apply to them.
- A slice of the anchor is read directly into its buffer, and a spool in memory returns views instead of copies.
- A piece whose sum of squares is under 64² has no large weight, so it is not searched for one.
- The benchmark's own substitute for a step copied the anchor at each of the three applications. It now discards its result instead. That is no gain for real members.

| `--sessions 300 --active-members 8 --rounds 0 --duration 6`, three alternating runs on four busy cores | Members' CPU-ms per million |
|---|---|
| Before | 10.2-12.2 |
| The three changes of the client, which were not measured separately | 7.7-8.4 |
| With the benchmark's change too, whose gain is within the noise | 7.2-9.8 |

| `--duration 20`, three alternating runs on an otherwise idle 32-core machine; median and range | a447d977, before the encoded model | f33b0048 |
|---|---|---|
| Members' CPU-ms per million | 16.9 (15.9-16.9) | **19.4** (19.2-19.4) |
| A task's wait, s | 0.37 (0.35-0.43) | 0.47 (0.45-0.49) |
| Servers' CPU-ms per million | 3.76 (3.47-3.91) | 4.09 (4.00-4.12) |
| Without the registries | 2.79 (2.57-2.89) | 3.04 (2.96-3.06) |
| Stores; gateways; aggregators; registries | 1.86; 0.47; 0.45; 0.97 | 1.93; 0.55; 0.55; 1.05 |
| Million parameters/s | 1,171 (1,072-1,216) | 1,013 (990-1,040) |

**The benchmark is still worse than before the encoded model:** by 15% in members' CPU time, where it was about 50% with the other options above. No run had a violation.
The two commits differ in many other changes too, so the servers' increase has no established cause. A member costs more than twice as much on 32 loaded cores as on four; shared caches and memory bandwidth are the likely reason, but that run was not profiled.

**A step was still applied three times,** which is 0.8 CPU-ms by the kernel's rate. An anchor under 32 MiB could move to memory instead of keeping a pending step.
That would save an estimated 0.4 after its copies, only for small models, and the benchmark would no longer run the code that large ones use. It was not built.

**The stores** had no dominant function in a profile on four cores. Sending bulk data had 19% of the samples, receiving it 5%, the uploads' handlers about 6%, and reading ranges from files 2%.
35% had no Python frame below the event loop, and 23% were threads that waited for work or for `fsync`. So cheaper uploads and reads for folds alone cannot reach the goal of 1.5.

## Two applications of a step

A step was applied when it arrived, to verify its result; at the load; and a round later, for the file. The profile gave steps 30% of the worker threads' samples.

The first application is gone. A step and its base are verified by their digests, and the arithmetic is the same that decodes a difference, whose result has no digest at all.
So the result's digest only keeps an error from accumulating, and it is now checked when the slice is written. After a mismatch the running task keeps its base, and the slice is downloaded whole.
That write now happens at the first poll during training, in pieces that stay in the L2 cache. The next download then neither reads nor writes the anchor, and a load finds any damage.

One application would need the write during the load, which is 16 GB while the trainer waits. An undo log for the running task would need an inverse step to find its exceptions, and so two again. Neither was built.

| CPU-ms per million, three alternating runs on four busy cores | Before | After |
|---|---|---|
| `member_model.py --parameters 134217728 --tasks 7`: a download | 2.28-2.71 | 2.06-2.24 |
| Members in `bodega bench --scenario model --sessions 300 --active-members 8 --rounds 0 --duration 6` | 7.5-8.2 | 7.1-7.8 |

**That is about 5%, with overlapping ranges, against a regression of 15%.** On 32 idle cores with `--sessions 1100`, three alternating runs gave 17.9-18.1 at 660249ef and 15.4, 16.5 and 16.5 at ad79312d, which has other changes too. That is 8% less, and still above the 14.5-15.6 that a447d977 took before the regression, on another machine.
I had expected smaller pieces to speed up the load. From 2¹⁶ to 2²⁰ values it took 1.08 to 1.24, without a trend: 0.34 for the step, 0.48 to decode and 0.22 for the squares.
So the load is within a fifth of its three kernels, which take 0.8 on cached data. What remains of the regression is the load itself, which a private mapping made free for members that never touch their weights.

**`submit_weights` encodes only the sample.** Its tensors can be read only on the trainer's thread, which has the CUDA stream and the ranks. That thread now serves the submission's calls while it waits for the verdict, also after a refused sample.
The same encoder takes 1.5 CPU-ms per million with a divisor of 32 and 2.6 without, in the second table below; the connector itself was not timed. It still copies every weight to the host, to prove it finite.

## Memory and disk at billions of parameters

The check before the first download counted two versions and two steps. With version 0's 3 bits that was 26.4 GB for 8 billion parameters, although one version suffices for a member that downloads between its tasks.
It now asks for the anchor, one difference, and one step or update: 2.66 bytes per parameter, or 21.3 GB. Where a second version does not fit, nothing is prefetched, the download waits for the last verdict, and the old version is deleted first.
With 100 million parameters and nothing spooled in memory, a file system of 260 MB was refused with both figures, and on one of 270 MB four updates were accepted.

`member_model.py` always downloads during a task. One run each, on four busy cores:

| | 1.07 billion, in one tensor of 4 GiB | The same with 3 bits, unsampled | 4.3 billion, in two tensors of 8 GiB |
|---|---|---|---|
| MiB beside the weights | 360 | 366 | 382 |
| Bytes of disk per parameter | 2.68 | 3.22 | 2.78 |
| CPU-ms per million: download; encoding weights | 2.6; 1.5 | 3.1; 2.6 | 1.6; 1.7 |
| The same for the load | 2.6 | 2.7 | 5.3 |

Only the load grows faster than the model. It fills 16 GiB of new pages, which are slow on this virtual machine, but it was not profiled. 8 billion parameters were not run.
An export of a model with metadata then wrote a temporary copy first; it [no longer does](lone-member-wait.md#the-export).

## A member alone, and the export

`lone_member.py` on an otherwise idle 32-core machine with one disk. The first two columns have three alternating runs of four tasks, and the last is one run of three.

| | 168 million, before | After the changes above | 1 billion |
|---|---|---|---|
| Wait between tasks, median and range; goal | 1.8 s (1.6-2.7); 1.5 | 1.8 s (1.6-2.6) | 15.8 s (14.6-17.8); 8 |
| Of that, the submission | 0.3-1.1 s | 0.3-1.1 s | 1.9-7.2 s |
| Export | 3.9-4.2 s | 3.8-4.3 s | 25 s, in 151 MiB |

**Both goals are missed, and the cause is the publication.** On four busy cores, the wait for the version was 3.1 to 5.2 s of a wait of 6 to 8, and the download 0.3 to 1.2.
At 1 billion, the versions took 36 s in all, and their slices spent 64% of their time storing and 18% encoding. Each update of a member alone ends a round, so each version stores an anchor of 2 bytes per parameter on three stores, here of one disk.
The slowest submission is always the second. The benchmark's delta then equals the model, so the client reads both to tell a delta from weights.

Overlapping the member's own stages could save at most its encoding, 0.45 s per billion, and the shorter of its download and load, 1.3 s. That would leave 14 s of 15.8, so it was not built.

**The export is as slow as before.** Starting the disk's writeback during the download gained nothing: it is in the second column, and was removed.
The export [waits for a checkpoint](model-checkpoints.md#results), which stores the state too, before it reads the weights. Only reading them from the owners' memory would avoid that. [A later entry](lone-member-wait.md) does, and corrects the cause of the wait.

## Idle time on a capped link

`benchmarks/capped_members.py` is a scale model of the third target: 2.2 million parameters, tasks of 40 s, and a fortieth of 20/100 Mbit/s. Fast clients submit for 1,100 sessions, so a round lasts about one task, and has its versions and its step.
The transfers take the same part of a task as at full size: 2.4% for a difference, 4.5% for a step, and 1.5% for the upload with the renewals and claims, which are not scaled down. The upload is the limit of a blocking submission.

| One run each, of 31 to 35 tasks per row | Idle, before | After | Bytes per parameter received while idle, before | After |
|---|---|---|---|---|
| `iter_batches` marks the records | 1.8% | 1.6% | 0.005 | 0.006 |
| The trainer marks them, as the PyTorch connector does | 4.9% | **1.6%** | 0.217 | 0.000 |
| The same, with the upload during the next task | 5.5% | **0.02%** | 0.255 | 0.000 |

A member received 0.37 to 0.47 bytes per parameter and task. No check failed. Differences of 3 bits were not measured.

- **A trainer that marks its own records never prefetched.** That was chosen when the upload was as long as the download, and hid it. Sampling made it shorter. Such a trainer now prefetches if the download outlasts the submission by over 0.5% of a task.
  It also waited for the step in about a third of its tasks, since the polls for a step are up to half of a round apart.
- **The scale model hid a fault of the full size.** A prefetch expired if its task ended 3 s later than predicted. That is 7% of 40 s, but 0.08% of an hour. The tolerance is now at least 3% of a task.

## A new member

A new member read its anchor's slices one after another, each from the nearest receipt store. It now reads three at once, each from the receipt store with the fewest of its streams, with half of the window each.
With a window under four chunks, its own link is the limit, and it reads one. Chunks per second on the simulator's links, with three servers, one seed:

| The limit | One stream | Three |
|---|---|---|
| Each server sends 50 | 42 | 86 |
| The member receives 12, as with 100 Mbit/s | 11.4-11.5 | 11.7-11.8 |
| The member receives 2.4, as with 20 Mbit/s | 2.3 | 2.2 |

Three streams from the nearest stores alone gave 50 against 34 on nine servers, because the member's own store also sends all differences.
Through a proxy that passes one gateway's address, at 1 Mbit/s, 300 ms and 2% loss, a member loaded 4.5 million parameters in 106 s, and the next version in 28 s. Both of its updates were accepted.

## What was measured and not built

**One streaming request per transfer.** With 32 members downloading at once, a store takes 0.64-0.73 CPU-ms per MB. In a profile, the cipher and the kernel have 69% of that, and handling the requests about 10%.
So it is within 1.5 times the cost of encrypted TCP, and a stream could save a tenth. It would lose the resumption at any store, and the hedging of single reads.

**Downloads are not most of the stores' time,** although they are 98% of the members' bytes. In the model benchmark, `sendto` and the cipher had 11% of the stores' samples, and the interpreter 47%, spread over uploads, reads for folds and timers.
An HTTP cache removes every downloaded byte, and [saved a seventh](http-caches.md).

**Encoding during the upload.** A lone member's whole submission of 168 million parameters takes 0.36 s, of which the encoding is about 0.03 by the kernel's rate. The rest of its wait is mostly the servers' publication. On a slow link the encoding is under 1% of the upload.

**A larger window.** On nine machines 30 ms apart, a download reached about 60 MB/s. Linux's default send buffer of 4 MiB limits a connection to about twice that, so more reads in flight should gain little. That is an inference; this host cannot delay packets at such rates.

**Idle time with `bodega bench --scenario model --link 20 100`.** With 48 million parameters and six active members, trainers idled 12%. Only two versions appeared, so a prefetch mostly found none, and the benchmark then forced a download.
That measured the benchmark, and led to the [scale model](#idle-time-on-a-capped-link).
