# K600: a warning after the terminal had closed discarded the task

**Found by** a model testing the client. After `disown` and a logout, the first outage ended `bodega train` with EIO: 1,376 records were trained, and none was submitted.
With `--json`, a stop also printed an error after the summary.

**Cause.** A failed write to standard error raised in whichever code had logged. Only EPIPE was handled.

**Fix.** The wrapper of `sys.stderr` and `sys.stdout` ignores every `OSError`, until the command has ended (`cli/log_pipe.py`). The log resumes once the disk has space.

**Failed attempt.** e9ce4838 sent all output through a pipe or a pseudoterminal to a relay process, which also fixed [K588](k588-worker-writes-to-broken-pipe.md).
A model testing that change found four regressions, so it was reverted:

| Program | Result |
|---|---|
| The log is a file, and `sys.stdout` is reconfigured or rewrapped, or the locale is ASCII | The command ended with ESPIPE. `os.fsync` failed too. |
| The trainer kills its child processes | It killed the relay, and the task was discarded. |
| The command crashes as PID 1 of a container | The log lacked the last output. |
| The trainer starts a pager | It read no keys, and hung. |

**Open.** A write that bypasses the wrapper's `write` and `flush` still fails: that of native code, of a subprocess or of a spawned worker, and one through `writelines` or `sys.stdout.buffer`.
If the trainer then raises, its task is discarded.

**Tests.** `test_task_is_submitted_after_the_log_has_become_unwritable`, whose subprocess cases are strict xfails, and the two after it, in `tests/client/test_command_signals.py`.
