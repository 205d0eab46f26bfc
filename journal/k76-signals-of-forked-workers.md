# K76: `bodega train` exited or hung if its trainer used `multiprocessing`

A model testing the client used `multiprocessing.Pool` in a trainer. The command stopped after one update, although nobody had signalled it. With `Process.terminate` and `join` it hung.

**Cause.** A forked child inherits asyncio's empty SIGTERM handler and its wakeup descriptor. So it survived the signal, and passed it to the parent's loop.

**Fix.** A fork hook drops the descriptor and restores the default SIGTERM handler. Both signals are blocked across the fork, since `terminate` may directly follow `start`. SIGINT stays without effect in
workers, so that Ctrl-C still lets the current batch finish.

**Test.** `test_trainer_may_terminate_a_forked_worker`. **Cost.** A SIGTERM to the whole process group now ends the trainer's workers, as in any other program.
A trainer that is in `Pool.map` then hangs until a second signal, where 0.3.0 finished the batch.
