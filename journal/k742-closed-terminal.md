# K742: closing the terminal discarded the task of `bodega train`

**Found by** a model testing the client, with the command in the foreground of an interactive shell.

**Cause.** SIGHUP had its default action.

**Fix.** It stops the client as SIGUSR1 does, unless it is ignored or the trainer has a handler. The shell sends it to the whole job, so the trainer's workers have it blocked.

**Cost.** A worker that handles SIGHUP itself must unblock it. A `subprocess` that starts on import has no mask (K587).

**Test.** `test_sighup_to_the_whole_job_is_a_stop_unless_it_is_ignored` in `tests/client/test_command_signals.py`.

**K745, a regression.** A model testing this fix found that a background subprocess of the trainer outlived the command, because it has SIGHUP blocked.
An attempt sent SIGTERM at exit to the descendants in the command's process group. It also ended the shell's own processes, as in `nohup server & exec bodega train`, and was taken back.
After a hangup, the exit now terminates the group's processes that are new children or have inherited `BODEGA_TRAIN_PID`. The variable also finds the orphan of `os.system("program &")`, which is no descendant.
This follows the exit handler of `multiprocessing`, whose pool could wait for a lock that a terminated worker holds. The test is `test_exit_after_sighup_terminates_only_the_subprocesses_of_the_job`.
