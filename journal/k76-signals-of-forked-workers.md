# K76: `bodega train` exited or hung if its trainer used `multiprocessing`

A model testing the client used `multiprocessing.Pool` in a trainer. The command stopped after one update, although nobody had signalled it. With `Process.terminate` and `join` it hung.

**Cause.** A forked child inherits asyncio's empty SIGTERM handler and its wakeup descriptor. So it survived the signal, and passed it to the parent's loop.

**Fix.** A fork hook drops the descriptor and restores the default SIGTERM handler. Both signals are blocked across the fork, since `terminate` may directly follow `start`. SIGINT stays without effect in
workers, so that Ctrl-C still lets the current batch finish.
A model testing the client again showed that Ctrl-C still ended *spawned* workers, since `exec` resets handlers. The trainer's thread now blocks SIGINT, and its children inherit that mask.
That left them running after a second Ctrl-C, as the fix's tester showed, so the command now terminates them.

**Tests.** `test_trainer_may_terminate_a_forked_worker`, `test_ctrl_c_lets_a_spawned_worker_finish_the_batch`.

**Cost.** A trainer cannot interrupt its own children with SIGINT, and the command starts `multiprocessing`'s resource tracker. A SIGTERM to the whole process group now ends the trainer's workers, as in any other program.
A trainer that is in `Pool.map` then cannot finish its batch, as it did in 0.3.0 ([K142](k142-group-sigterm-hangs-pool.md)).
