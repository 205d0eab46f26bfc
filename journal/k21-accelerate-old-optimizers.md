# K21: Accelerate unscaled the gradients once per earlier task

A model testing the connectors found it. With FP16 and `clip_grad_norm_`, the deltas reached 0 by the fifth task, and their records were done.

**Cause.** `iter_steps` requires a new optimizer for each task. An `Accelerator` keeps every optimizer that it has prepared, and unscales the gradients once for each.

**Fix.** `iter_steps` finds the optimizer's `Accelerator` and removes the other optimizers of the same parameters, with their schedulers. That also frees their state.
Emptying the previous optimizer's groups was rejected: it misses an optimizer that was prepared but never given to `iter_steps`.

**Test.** `test_accelerate_unscales_the_gradients_once_in_every_task`, with the CPU's scaler. Nothing ran on a GPU.

**Cost.** One scan of the garbage collector's objects per `Accelerator`, and a dependency on its private lists.
