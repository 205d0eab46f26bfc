# K481: one signal discarded the running task

**Found by** models testing `bodega train` under `tee`, GNU `timeout` and Python 3.14.

| Cause | Fix |
|---|---|
| Ctrl-C also ends `tee`, and Rich exits on a broken pipe. | `cli/log_pipe.py` redirects a broken standard error to the null device, for the trainer's `print` too. |
| `timeout` delivers its signal twice, and the second meant "exit at once". | A signal within 0.5 s of the first is the same request. |
| Workers of a fork server inherit no handler, so SIGUSR1 to the job ended them. | The trainer's thread blocks SIGUSR1, as it did SIGINT. The mask survives `exec`. |
| SIGUSR1 had no handler while a model or the trainer's module was loaded. | It is recorded from the command's start, and stops the client once that exists. |

**Tests.** `tests/client/test_command_signals.py`.

**Cost.** A worker that handles SIGUSR1 itself must unblock it. A subprocess that writes to the broken pipe still gets SIGPIPE.
