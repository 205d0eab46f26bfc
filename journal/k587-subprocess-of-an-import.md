# K587: one signal ended a subprocess that the trainer's module had started

**Found by** a model testing the client. After Ctrl-C or SIGUSR1 to the job, 64 records were trained and none was submitted.

**Cause.** The fix of [K481](k481-one-signal-discards-task.md) blocked the signals only in the trainer's thread and in `multiprocessing`.

**Failed attempt.** c992c691 also blocked them while `subprocess.Popen` started a process. A model testing that change found that a module which stops its program with SIGINT and waits for it then hung the command's exit.
The program inherits the mask, and a third party's program cannot be changed to unblock it. The change was reverted, and the bug is open.

**Workaround.** Start the process with `start_new_session=True`, which a signal to the process group does not reach, or in the trainer's first call.

**Tests.** In `tests/client/test_command_signals.py`, `test_subprocess_that_starts_on_import_survives_a_signal_to_the_whole_job` and `test_subprocess_of_a_python_member_survives_the_warning` are strict xfails.
`test_trainer_can_interrupt_a_subprocess_that_starts_on_import` covers the regression.
