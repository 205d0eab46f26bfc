# What a task costs on the trainer's device

**Problem.** A member should keep 98% of its loop's speed, and lose at most 2 s between tasks. The planner had removed the device reads from a step. Every load and submission still read the whole frozen base,
with two device reads per tensor, and the delta went to the host in full, where it was encoded. All figures here are from four shared CPU cores; none is from a GPU.

## The frozen base

| Option | Result |
|---|---|
| Project every row at each check, as before | 0.15 CPU-s per check for 124 million BF16 values, twice per task |
| Compare only version counters and addresses | Not built. PEFT merges an adapter with `weight.data += ...`, which changes neither, and a merged adapter is the mistake that the check exists for. |
| Those, and a hash of each tensor's middle row and column; project a tensor only if one differs | Chosen. 0.010 to 0.015 CPU-s, and one read per device. A merge, or a write to any row or column, changes the sample. A write through `.data` to other single values was no longer noticed, so [K593](k593-frozen-value-through-data.md) added a checksum. |

## Encoding

The device's encoder has since [lost to the host](connector-overhead.md#the-devices-encoder).

The rotation of a piece is one product with a 256 x 256 matrix, so the device's encoder is plain PyTorch. It scales each block to a largest magnitude of 1 first, so that no square overflows.
On CPU tensors it has the same error as the host's kernel, 0.3658 at 2 bits, and takes 2.6 to 6.3 s for 124 million values, against 0.15 to 0.22 s. So CPU tensors use the kernel, which also subtracts.

The device's encoder had never run on a GPU, and a wrong update would be accepted like any other. So the host decodes 16 blocks of each piece, and compares their bias and error with those of its own encoding.
Comparing the bytes would refuse correct results, because a value near a threshold may get either code. After a mismatch or any `RuntimeError`, the host encodes.

The gain on a GPU may be small. The base has to go to the device, which moves as many bytes as fetching the trained weights, so only the kernel's 0.2 s are saved. Keeping the base on the device would cost a copy of the model there.
`benchmarks/gpu_training.py codec` times both; if the host wins, the device's encoder should be deleted. Decoding on the device was not built, since the host needs the decoded version anyway, as the next delta's base.

## Host time per step

With small batches the host limits a GPU. These are CPU-ms that `train_model` adds to a step, with 308 parameter tensors, sequences of 512 tokens and no computation, in three runs each:

| | Batch of 2 | Batch of 32 |
|---|---|---|
| Before | 0.80, 0.66, 0.80 | 1.79, 2.30, 2.10 |
| Sequences of equal length are stacked, and the mask is one tensor | 0.60, 0.62, 0.61 | 0.66, 0.84, 1.42 |
| And the checks before a step stop at the first parameter | 0.53, 0.70, 0.43 | 1.77, 1.28, 1.39 |

The second change is within the noise. At 0.5 ms, a step that the host limits must take 25 ms to keep 98%, so the smallest batches may miss that.

## Between tasks

A lone member of GPT-2, with the whole cluster on the same four cores, spent 0.33 to 0.75 s in `submit_weights`, and 2.4 to 3.1 s loading the next task's weights. All but 0.05 to 0.07 s of that was the wait for the aggregation of its own update,
and the download. So the 2 s were missed there, and the connector is not the cause.

## Older versions

The connectors' tests passed once with PyTorch 2.11 and Transformers 5.17, after one attribute became optional. The extra still requires 5.27. In 5.17, `load_adapter` ignores a classifier's head, even in a file that PEFT wrote,
and tests of recipes failed there at the offline lookup of a model.
