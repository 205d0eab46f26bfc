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
