# K587: one signal ended a subprocess that the trainer's module had started

**Found by** a model testing the client. After Ctrl-C or SIGUSR1 to the job, 64 records were trained and none was submitted.

**Cause.** The fix of [K481](k481-one-signal-discards-task.md) blocked the signals only in the trainer's thread and in `multiprocessing`.

**Fix.** They are also blocked while `subprocess.Popen` starts a process; with `stop_on_signals=True`, only SIGUSR1. Ctrl-C during the import terminates those processes, since it no longer reaches them.

**Tests.** `test_subprocess_that_starts_on_import_survives_a_signal_to_the_whole_job` and the two after it, in `tests/client/test_command_signals.py`.

**Cost.** A subprocess that handles these signals itself must unblock them. `os.system` and `os.posix_spawn` are not covered on import.
