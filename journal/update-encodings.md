# Fewer bytes per parameter

With a real model the update path cost about 100 ms of server CPU per million parameters, more than all the rest. More machines did not help, because each byte crossed the
network over three times. So the lever was the number of bytes. Current figures are in [updates.md](../docs/performance/updates.md) and [model-quality.md](../docs/performance/model-quality.md#encodings).

[Rotated blocks](rotated-blocks.md) have since replaced the defaults chosen here.

## Uploads

| Option | Bytes per parameter | Verdict |
|---|---|---|
| BF16 | 2 | A setting |
| int8 in blocks of 128 | 1.03 | A setting |
| **int4 in blocks of 128** | 0.53 | The default |
| Error feedback | | Not built: a member may vanish, and part of an accepted update would vanish with it. |

The rule was to take the smallest that stays within 0.005 of the exact held-out loss on distilgpt2. With all weights trained and exact downloads, int4 differed by +0.0002, -0.0001 and +0.0008.
Rounding is stochastic, so its errors average out over members. A block carries its own scale, so a slice of an update is still one range of bytes. The client quantizes in NumPy, at 2.3 ms per million.
These runs are small: four or six members, tasks of two steps, and 12 to 17 rounds.

## Downloads: BF16 was not free

I expected BF16 downloads to cost nothing, as on the small problems. On distilgpt2, int4 with BF16 lost +0.022, +0.005 and +0.006, and I was about to fall back to int8.
The controls, as differences from the exact run of seed 1:

| Upload | Download | Difference |
|---|---|---|
| int4 | BF16 | +0.022 |
| int8 | BF16 | +0.019 |
| int4 | exact | 0.000 |
| int4 | BF16, small tensors exact | +0.022 |
| exact | BF16, position embedding exact | +0.020 |
| exact | BF16, both embeddings exact | +0.023 |
| exact | BF16, rounded stochastically | +0.021 |
| exact | **BF16, with random low bits** | 0.000 |

So it was neither the upload, nor a sensitive tensor, nor a bias. The sixth row rounds only the matrices that the trainer's BF16 autocast rounds anyway, so no information was missing.
What differs is the position within a rounding interval. Exact weights lie anywhere in theirs, so a step of a tenth of the interval changes a tenth of the weights that the forward pass sees.
Downloaded weights all lie at the centre, and the trainer sees nothing of its own steps until they reach half an interval.

The client therefore widens each nonzero value to a random F32 value that rounds to it. This costs no bytes, and doubles the variance of the rounding error. That row is one seed, with a prototype of the decoder.

The default could stay only if int4 together with the production decoder came within 0.005 of the exact loss, as a mean of three seeds. Otherwise downloads would have become exact. It stayed:

| distilgpt2 | Exact, seeds 1 to 3 | int4 and BF16 with random low bits | Mean difference |
|---|---|---|---|
| All weights, BF16 autocast | 4.14157, 4.08445, 4.11051 | 4.14120, 4.08340, 4.11053 | **-0.0005** |
| All weights, no autocast | 4.14128, 4.08394, 4.11100 | 4.14032, 4.08507, 4.11213 | +0.0004 |
| LoRA, BF16 autocast | 3.93612, 3.96155, 3.98421 | 3.93637, 3.96274, 3.98549 | +0.0009 |

Without the random low bits, the first row was +0.011. Its exact runs were repeated and matched the earlier ones in all five decimals, so the LoRA row reuses its earlier exact losses.
The second row matters because an F32 forward pass sees the added noise, which autocast rounds away.
The benchmark at first drew new low bits for each task, which could have averaged out their error. The client derives them from the version, so in these runs all tasks of a version share them.
Longer runs, longer tasks and larger models are not measured.

The aggregator writes the BF16 copy as a third blob per slice: 2 bytes per parameter beside the 12 of weights and state. Converting in the store on each read would save those, but cost CPU per download, and leave the member no digest to check.

## Servers

Together these took a 32-core machine from 109 to 22 CPU-ms per million parameters, and from 116 to 381 million per second (medians of three alternating runs, before the fourth and later rows).

| Change | Its own gain |
|---|---|
| int4 and BF16 instead of exact | 123 to 18 ms on 8 cores; one run and two |
| BLAKE3 for SHA-256. A digest's length names its algorithm, so stored blobs need no migration. | Not measured alone |
| Folding blocks in one Numba pass; their norm from squares of 8 bits | 0.69 to 0.08 ms in a prototype; 0.53 to 0.24 ms per store |
| Validating chunks on the event loop | 21.8-23.0 to 18.0-18.5 ms, and 157-165 to 201-205 million/s; 8 cores, two alternating runs |
| Up to 16 reads of updates in flight per slice, instead of 2 | None that I could show |
| Uploads go to a store on the gateway's machine, and on to the least loaded peer | Not measured alone. Six servers now carry 1.55 times what three do; before, they carried less. |
| Gateways cache model chunks | Not measured alone |

The fourth row surprised me: the work left a worker thread, and got cheaper. The machine was half idle with 170,000 context switches a second. Validation is about 80 short NumPy calls per
chunk, the loop's TLS releases the GIL for every record, and so the two threads handed it back and forth between cores.

Versions are paced by the updates' exact size, so smaller uploads do not make them staler. Their bytes therefore did not shrink: with six members, writing versions dominates, at 50 ms per million.

A download used to keep all blobs of its version for a minute, and the history took 4 GiB. Blob names now carry their kind, so a task's download keeps only the BF16 copy, for 30 s, and the history takes 1 GiB.

## What is left

By [the costs per MB](large-updates.md#roofline), 0.53 MB through seven TLS passes, two digests, two norms, two disks and the fold is about 3.5 ms per million, or 5 with the versions of these runs. We are at 18.
Gateways and aggregators take about 2 ms each, and the stores 12. In a profile of the stores, 49% is the kernel, and half of that is the initialization of new pages. Python has 16%, libc 10%, TLS 9%,
the norm 8% and BLAKE3 2%. The runs last under a minute on fresh virtual machines, so most of their page cache is memory that the guest touches for the first time.

Overwriting the files of deleted blobs avoids new pages. It halves the CPU time of a bare write, from 0.37 to 0.18 ms per MiB. In the whole system it gave 24.5 and 22.5 ms against 31.7 and 23.9, and a third pair
of runs timed out. That is too little evidence for a new way to lose data, so it stays in `experiments/store_spare_files.patch`. Try it on runs of several minutes.
I could not show that exact updates got cheaper: they cost 31 ms per MB on the 8-core machine, where I have no figure for the earlier release.
