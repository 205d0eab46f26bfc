# K142: SIGTERM to the process group hung `bodega train`

A model testing the fix of [K76](k76-signals-of-forked-workers.md) sent SIGTERM to the whole group, as `timeout` and systemd do, while the trainer was in `Pool.map`. The command never exited.

**Cause.** The signal ends the workers. `multiprocessing.Pool` waits for their results for ever, and the command waited for the trainer.

**Fix.** An idle child process shows whether the signal reached more than the command. If it did, a worker has died, and a thread then stays in one call of `multiprocessing` for 5 s, the command names the cause and exits with 1.
Other trainers finish their batch as before. The first version did not ask whether a worker had died, and its tester lost healthy tasks. The second listed the workers every 20 ms and looked for a nonzero exit code,
so it missed a younger pool, and workers that handle the signal by exiting with 0. The third counted any child's exit, from the kernel's resource usage of reaped children.
So a trainer whose workers ignore the signal lost its task if an unrelated child exited, and the exit of a fork server's worker could be missed, which hung the command.

Now each start of a `multiprocessing` worker is recorded, so the exits of a fork server's workers count too.
A wait for a `Pool` of any age is exempt while its workers are alive and its own thread has replaced none.
SIGTERM also ended the fork server, Python 3.14's default, and `multiprocessing` then reported its living workers as dead. The command now starts that server with SIGTERM blocked, and its workers without.

A model testing that version through the command found three regressions:

- Two nested blocks each added the code that blocks SIGTERM, so the server's workers had it blocked too, and `with Pool()` hung without any signal. The tests had entered the blocks one after the other. Only the outer block adds it now.
- After SIGTERM the record kept each worker's descriptors open, and 640 workers exceeded a limit of 1,024. It now holds weak references.
- Other children counted only if there was no `multiprocessing` worker, so a wait for a dead child of `os.fork` hung beside a surviving pool. That rule was reverted: every child's exit counts again.

**Still open.** An exit with 0 in a handler looks like a normal one, and a queue does not tell which process is to fill it. So a trainer that waits for 5 s on a queue or a process loses its task if another child exits.

**Rejected.** Workers that ignore SIGTERM bring K76 back, and Python's handlers do not get the sender. Workers in a process group of their own are still in systemd's cgroup, and survive a SIGKILL of the group.
A timeout after every SIGTERM would discard long batches.

**Tests.** `test_sigterm_ends_a_trainer_with_a_pool`, `test_sigterm_ends_a_trainer_whose_worker_exits_in_its_handler`, and the last six of `tests/client/test_command_signals.py`.

**Cost.** One idle Python process with `--trainer`. The interrupted task is not submitted, since only the trainer can return its delta; its records are freed when the lease expires.
