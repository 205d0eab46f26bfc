# K588: Ctrl-C under `tee` discarded the task of a trainer whose workers print

**Found by** a model testing the client: 9 of 20 stops lost their task, with a line every 2 ms per worker.

**Cause.** A thread opens the pipe again only after its reader has exited, and a write in between gets EPIPE.

**Failed attempt.** A relay process (e9ce4838) removed that interval, but caused four regressions and was reverted; see [K600](k600-unwritable-log.md). The bug is open.

**Test.** `test_worker_can_print_before_the_reader_of_the_log_is_replaced` in `tests/client/test_command_signals.py`, a strict xfail.
