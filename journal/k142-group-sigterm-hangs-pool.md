# K142: SIGTERM to the process group hung `bodega train`

A model testing the fix of [K76](k76-signals-of-forked-workers.md) sent SIGTERM to the whole group, as `timeout` and systemd do, while the trainer was in `Pool.map`. The command never exited.

**Cause.** The signal ends the workers. `multiprocessing.Pool` waits for their results for ever, and the command waited for the trainer.

**Fix.** An idle child process shows whether the signal reached more than the command. If it did, a worker has died, and a thread then stays in one call of `multiprocessing` for 5 s, the command names the cause and exits with 1.
Other trainers finish their batch as before. The first version did not ask whether a worker had died, and its tester lost healthy tasks. The second listed the workers every 20 ms and looked for a nonzero exit code,
so it missed a younger pool, and workers that handle the signal by exiting with 0. Now any child's exit counts: the kernel's resource usage of reaped children changes with each, however
briefly it ran (`test_sigterm_ends_a_trainer_whose_worker_exits_in_its_handler`). An exit with 0 in a handler looks like a normal one, so a trainer whose workers ignore the signal also loses
its task if another child exits while it waits for 5 s. A wait for a `Pool` is exempt while that has only the workers that it had before the signal, all alive
(`test_trainer_goes_on_if_the_workers_that_it_waits_for_survive_sigterm`). A queue does not tell which process is to fill it, so that case stays open.
So does a `Pool` on a fork server, Python 3.14's default: SIGTERM ends the server, and `multiprocessing` then reports its living workers as dead and replaces them.

**Rejected.** Workers that ignore SIGTERM bring K76 back, and Python's handlers do not get the sender. Workers in a process group of their own are still in systemd's cgroup, and survive a SIGKILL of the group.
A timeout after every SIGTERM would discard long batches.

**Test.** `test_sigterm_ends_a_trainer_with_a_pool`.

**Cost.** One idle Python process with `--trainer`. The interrupted task is not submitted, since only the trainer can return its delta; its records are freed when the lease expires.
