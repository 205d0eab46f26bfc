# K600: a warning after the terminal had closed discarded the task

**Found by** a model testing the client. After `disown` and a logout, the first outage ended `bodega train` with EIO: 1,376 records were trained, and none was submitted.
With `--json`, a stop also printed an error after the summary.

**Cause.** A failed write to standard error raised in whichever code had logged. Only EPIPE was handled.

**Fix.** The command and its workers write to a pipe of their own, or to a pseudoterminal if the log is a terminal. A relay process copies it to the log and discards what fails (`cli/log_relay.py`).
This replaces the stream wrapper and the thread of [K481](k481-one-signal-discards-task.md), and also fixes [K588](k588-worker-writes-to-broken-pipe.md).

**Tests.** `test_task_is_submitted_after_the_log_has_become_unwritable` and the two after it, in `tests/client/test_command_signals.py`.

**Cost.** One more process; not timed. A trainer's standard output is never a regular file, so `os.fsync` on it fails as it does on a terminal.
