# K145: `train` ignored SIGTERM while every store was paused

A model testing the client's stop signalled it during a model download. It still ran 28 s later.

**Cause.** The command gave up only during a reported outage, and a download's retries report none.

**Fix.** A stopping client trains nothing on that download, so the command gives it up after 5 s in any case.

**Test.** `test_a_stopped_command_does_not_wait_for_a_download`. **Cost.** None.
