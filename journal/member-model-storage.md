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
A few probed values show whether a trainer has broken the rule that they stay unchanged. A background submission must release the arrays, and the PyTorch connector encodes on the trainer's thread, so both still encode every block, above 256 MiB into a file.

| Option | Why not |
|---|---|
| Write each new anchor to a second file | 4 bytes per parameter. It would save two of the three applications of a step. |
| Write the step into the file during the load | 16 GB of writes while the trainer waits |
| Check the digest only when a step is written, a round later | It saves one application, but a task could start from an anchor that nobody has verified. |
| Rewrite the file every second round | It halves the writes, but exceeds 3 bytes, and a restarted member downloads a step twice. |
| Undo a step to get the old base | Each step is rounded to 16 bits, so it has no inverse. |

None of these was built.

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

**A step is still applied three times,** which is 0.8 CPU-ms by the kernel's rate. An anchor under 32 MiB could move to memory instead of keeping a pending step.
That would save an estimated 0.4 after its copies, only for small models, and the benchmark would no longer run the code that large ones use. It was not built.

**The stores** had no dominant function in a profile on four cores. Sending bulk data had 19% of the samples, receiving it 5%, the uploads' handlers about 6%, and reading ranges from files 2%.
35% had no Python frame below the event loop, and 23% were threads that waited for work or for `fsync`. So cheaper uploads and reads for folds alone cannot reach the goal of 1.5.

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

**Idle time on 20/100 Mbit/s.** `bodega bench --scenario model --link 20 100 --parameters 48000000 --task-seconds 21.6 --sessions 2100 --active-members 6` has the third target's ratio of bytes to time. In one run of 29 updates, trainers idled 12%, against a goal of 5.
That is about the time of the transfers without any overlap: only two versions appeared, so a prefetch mostly found none, and the benchmark then forced a download, of 0.6 bytes per parameter. The idle time with prefetches is still not measured.
