# The connectors' overhead

**Problem.** A member should keep 98% of a plain loop's tokens/s, between tasks included. `benchmarks/connector_overhead.py` alternates each connector with the same loop without Bodega.

## In each step

[Continuity](continuity.md) needs two checksums and three samples per step. The limit is two reads of the parameters.
On a CPU, [batching](batched-checksums.md) had gained only for small tensors, because a batch is a copy. One Numba kernel now reads all tensors in place, from their addresses, and gives the same checksums.

| CPU-ms per pass, two runs on one busy core | One flat buffer | Batched | Kernel | Kernel, sample alone |
|---|---|---|---|---|
| 448 LoRA tensors, 5 MB | 0.07 | 3.8, 2.9 | 1.4, 1.3 | 0.26 |
| 448 of an 8B model, 168 MB | 7.0 | 26, 41 | 9.3, 11.1 | 0.2, 0.3 |

The first kernel took a sample of 65,536 values, which touched nearly every cache line of the small adapter, so the sample alone cost a pass. A loaded model's delta has a base and is compared whole, so it now has 8,192.

## Between tasks

This time does not depend on the task's size, so only a longer task or an overlap lowers its share. [Overlapping costs loss](overlapped-transfers.md), about 0.01 for each tenth of a task, and a record is trained only once.
So a recipe [overlaps only a short pause](overlapped-transfers.md#recipes), and mainly sizes its tasks: a task trains 100 times as long as the shortest of the last three pauses.

| Limit | Reason |
|---|---|
| An eighth of the member's trained and unshared records | A run of fewer than 8 rounds [ends behind FedAvg](../docs/performance/model-quality.md). Shared records do not count, since other members may train them. |
| 10 minutes | A crash loses a task. |
| Four times the previous size | The first task's rate includes warm-up, and its pause a whole download. |
| Never below 256 records | A slow member keeps the size of 0.6.0. |

A recipe that states `records_per_update` keeps it. A new one without it stores none, which members of 0.6.0 read as 256. The effect of the larger tasks on the loss was not measured.

The recipe's check for divergence made 32 forward passes of one sequence, each with a device read, and without autocast. It now sorts them into batches of the training's size, and reads the device twice per task.

## The device's encoder

It lost without a GPU. With 448 tensors of 256 values, where it only makes its calls and checks its samples, it took 0.27 to 0.48 s. The host's kernel encodes the whole adapter of an 8B model in 0.033 to 0.044 s.
The base would have to go to the device, which moves as many bytes as fetching the weights. Batching could save at most the kernel's time, 0.07 to 0.17 s per 124 million values on one thread, and up to four threads now share that.
So the host encodes, and the encoder is `experiments/device_encoder.py`.

## Measurement

No GPU was available, so the models `lora-8b` and `full-1b` of the benchmark have never run. These are three alternating runs of `narrow`, with 512 tokens per step, on an otherwise idle 32-core machine.
The five loops ran at once, each with one thread. Tasks had 25 steps before the changes (a447d977) and 90 after them, so only the columns below are comparable. Every record count was exact.

| Loop | Steps' rate in percent of the plain loop's, before | After | Seconds added per task, before | After |
|---|---|---|---|---|
| `train_model` | 99.1, 98.8, 104.5 | 101.1, 106.4, 104.2 | 0.35, 0.61, 0.58 | 0.37, 0.06, 0.54 |
| `iter_steps` | 101.8, 95.3, 101.6 | 94.6, 99.3, 104.1 | 0.56, 0.57, 0.69 | 0.40, 0.44, 0.52 |
| `train_task` | 100.0, 97.5, 99.6 | 98.8, 103.0, 102.1 | 0.33, 0.74, 0.52 | 0.62, 0.09, 0.30 |
| `fit_task` | 101.2, 99.6, 103.7 | 98.1, 101.0, 106.0 | 0.50, 0.57, 0.59 | 0.49, 0.43, 0.43 |
| A recipe | 98.9, 100.4, 95.2 | 100.4, 107.1, 107.0 | 3.29, 3.20, 3.15 | 2.29, 2.42, 2.34 |

A step takes 570 ms, so the checksums' gain of 3 ms is below the noise. Values above 100 are noise or an effect of the order, since the plain loop always runs first. Only the recipe's gain between tasks is clear.
With the time between tasks, the 15 runs ranged from 93.9 to 106.2%, and 4 were below 98%. On a busy machine, runs ranged from 87 to 113%.

By their parts, 3 ms per step and 0.5 s per task are 1.5% of a 52 s task. The recipe's 2.3 s need a task of about three minutes, which its sizing reaches; that was not timed.

## Resolving the overhead

Those rates cannot show 2%. Neither did the process's CPU time in 24 pairs of alternating order on a busy machine: the 95% interval of `train_model`'s added time was -5.9 to 5.0 ms, of a 120 ms step.
The variance is that of the work that both loops share, so the model `skipped-layers` omits it, and keeps the modules, the tensors and their gradients. Its step takes 20 ms, or 50 ms in `Trainer`.
The pause is timed directly, from the last step to the next task's first batch. Operator calls are counted in a pair of their own.

These are three alternating runs of 0557686c and f4d782e6 on an otherwise idle 32-core machine, with ten loops at once. Each figure is the median of ten pairs, whose 95% interval is typically 2 ms to either side. Every record count was exact.

| Loop | Added operator calls, before and after | CPU-ms per step, before | After | Seconds per task, before | After |
|---|---|---|---|---|---|
| `train_model` | 6, 6 | 7.2, 5.0, 4.4 | 5.7, 4.6, 4.6 | 0.66, 0.59, 0.64 | 0.42, 0.38, 0.41 |
| `iter_steps` | 21, 21 | 14.0, 9.8, 11.7 | 7.7, 8.0, 9.2 | 0.63, 0.52, 0.54 | 0.42, 0.39, 0.45 |
| `train_task` | 6, 6 | 5.7, 4.2, 5.8 | 4.2, 5.1, 7.9 | 0.53, 0.50, 0.46 | 0.43, 0.41, 0.40 |
| `fit_task` | 8, 8 | 7.4, 5.1, 3.8 | 7.3, 5.4, 5.3 | 0.65, 0.54, 0.55 | 0.46, 0.38, 0.44 |
| A recipe | 4,032, 2 | 25.3, 19.8, 18.0 | 4.9, 4.9, 5.0 | 0.75, 0.58, 0.63 | 0.48, 0.49, 0.49 |

Each change has its own cells. A recipe now uses the fused AdamW on a CPU too, as the plain loop does. `iter_steps` registers its 448 gradient hooks once per loop instead of once per step.
The pause fell because a task lists the model's modules less often: it made ten `state_dict` calls and now makes four, and no longer searches for FSDP2 without a process group. The other steps are unchanged within the noise.

`narrow` with 16 tokens per step, whose 110 to 150 ms are nearly all dispatch, is the worst case for this model. Its steps had 94 to 99% of the plain rate in `train_model` and `fit_task`, 95 to 101% in `train_task`, 94 to 97% in a recipe and 90 to 94% in `iter_steps`.
A recipe's pause was 1.4 s there, of which about 0.9 s is its check for divergence.

## Remaining misses

| Miss | Limit | Measured cause |
|---|---|---|
| Steps under about 0.25 s lose over 2%, whatever the task's length | Two reads of 5 MB, 0.14 ms | Three scans are 3 to 4 of the 5 ms. In a profile, 60% of that is the kernel, which multiplies each value of a small tensor in 64 bits, and the rest reads 448 tensors' addresses and sizes. Addresses cannot be cached, since a write to `.data` replaces them. |
| `iter_steps` needs 0.4 s | The same | Another 3 to 4 ms: 448 Python hooks per backward pass, and the version counters. They find the wrong loops that the other connectors cannot have. |
| Tasks under about 20 s lose over 2% | About 0.1 s, to encode, aggregate and fetch the update | Most of the rest is walking PEFT's module tree for names, frozen tensors and hooks. A cache would miss a replaced module. |

**GPU.** Further requests got no machine either. On meta tensors, the checks make 129 operator calls per step for `lora-8b`, and 458 for `full-1b`; they were 147 and 868 before large tensors shared their last calls.
For `full-1b`, two reads of 2.5 GB need 1.2 ms on an H200, about 2% of an estimated 65 ms step of 4,096 tokens, before those launches. So I expect it to miss 98% without gradient accumulation. That is a prediction, not a measurement.
