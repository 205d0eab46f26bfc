# Members that shard their model

**Problem.** Loading and submitting assumed that rank 0 has every weight on its device, so FSDP was refused, and with it every model that needs several GPUs.

## Moving the weights

| Option | Result |
|---|---|
| PyTorch's full state dict, or `DTensor.full_tensor` | Not built. Both all-gather, so every device has each whole tensor in turn. |
| Each rank uploads its own shard | Not built. It needs a connection and credentials on each rank, and an update that several sessions commit together. |
| Point-to-point transfers of shards on the task's Gloo group | Chosen. No device holds more than its shard. Rank 0 has the exchanged tensors on the host, as its client does anyway. No NCCL call is added, so CPU ranks run the same transfers as GPU ranks. |

Rank 0 requests each tensor by its index, and the others answer until it sends the end. A fixed sequence of transfers would be shorter, but any error on rank 0 in the middle of it would leave the others waiting in a send.
The run's hashes of a frozen base are of whole tensors, so the base passes through rank 0 once per process. Afterwards each rank checks only its own shards.

## What FSDP2 changes in a step

| Fact | Consequence |
|---|---|
| Gradients belong to temporary whole parameters, so a hook on the shard never runs | A filler's loss is multiplied by 0. `iter_steps` does not see the loss, and refuses FSDP2. |
| Without a reduction after each batch, every rank keeps whole gradients | Both `train_model` and the Transformers connector reduce after each batch. That costs one reduce-scatter per batch. |
| After a forward pass without a backward pass, the root's `parameters()` are the temporary ones | The model is resharded before its tensors are listed. |
| An exception in a pass may leave gradients on the temporary parameters, where `zero_grad` does not reach | Such a model is refused at the next load. |
| A shard's gradient has the batches of all ranks | Clearing it on one rank removes a part of each record, so a callback that clears gradients abandons the attempt. |
| An overflow may be in one shard only | PyTorch reduces the flag over the mesh. The ranks still compare their flags after each pass, since a difference would be a wrong update. |

Transformers shards in `train`, which replaces the parameters after they were loaded and registered. The connector calls Accelerate's function before the first load instead.
Accelerate ignores its FSDP settings on CPUs, so the test of that path sets its distributed type to `MULTI_GPU` by hand.

Nothing here has run on a GPU. The tests use two to four CPU ranks, a mesh of 2 x 2, empty shards, and a rank that is killed in a step.
