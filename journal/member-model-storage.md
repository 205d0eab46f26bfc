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
