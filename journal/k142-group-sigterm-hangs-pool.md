# K142: SIGTERM to the process group hung `bodega train`

A model testing the fix of [K76](k76-signals-of-forked-workers.md) sent SIGTERM to the whole group, as `timeout` and systemd do, while the trainer was in `Pool.map`. The command never exited.

**Cause.** The signal ends the workers. `multiprocessing.Pool` waits for their results for ever, and the command waited for the trainer.

**Fix.** An idle child process shows whether the signal reached more than the command. If it did, a worker has died, and a thread then stays in one call of `multiprocessing` for 5 s, the command names the cause and exits with 1.
Other trainers finish their batch as before. The first version did not ask whether a worker had died, and its tester lost healthy tasks. Workers are listed every 20 ms, so a pool that is younger at the signal can still hang.
So does one whose spawned workers handle the signal by exiting with 0 (strict xfails for both: `test_sigterm_ends_a_trainer_whose_worker_exits_in_its_handler`).

**Rejected.** Workers that ignore SIGTERM bring K76 back, and Python's handlers do not get the sender. Workers in a process group of their own are still in systemd's cgroup, and survive a SIGKILL of the group.
A timeout after every SIGTERM would discard long batches.

**Test.** `test_sigterm_ends_a_trainer_with_a_pool`.

**Cost.** One idle Python process with `--trainer`. The interrupted task is not submitted, since only the trainer can return its delta; its records are freed when the lease expires.
