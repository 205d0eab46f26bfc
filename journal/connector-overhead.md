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
So a recipe waits, and sizes its tasks instead: a task trains 100 times as long as the shortest of the last three pauses.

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
With the time between tasks, 4 of 15 runs were below 98%; [the table](../docs/integrations.md#cost-on-a-gpu) has all. On a busy machine, runs ranged from 87 to 113%.

By their parts, 3 ms per step and 0.5 s per task are 1.5% of a 52 s task. The recipe's 2.3 s need a task of about three minutes, which its sizing reaches; that was not timed.
`iter_steps` also registers a hook on each parameter in each iteration, which took 3 ms under a profiler and could be done once per loop.
