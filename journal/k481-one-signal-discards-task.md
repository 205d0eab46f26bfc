# K481: one signal discarded the running task

**Found by** models testing `bodega train` under `tee`, GNU `timeout` and Python 3.14.

| Cause | Fix |
|---|---|
| Ctrl-C also ends `tee`, and Rich exits on a broken pipe. | `cli/log_pipe.py` redirects a broken standard error to the null device, for the trainer's `print` too. |
| `timeout` delivers its signal twice, and the second meant "exit at once". | A signal within 0.5 s of the first is the same request. |
| Workers of a fork server inherit no handler, so SIGUSR1 to the job ended them. | The trainer's thread blocks SIGUSR1, as it did SIGINT. The mask survives `exec`. |
| SIGUSR1 had no handler while a model or the trainer's module was loaded. | It is recorded from the command's start, and stops the client once that exists. |

A model testing the members then found three remainders, mostly with Python 3.14's fork server:

| Cause | Fix |
|---|---|
| Workers, or a fork server, that the trainer's module starts on import had no mask. | The command sets the mask during every `Process.start`. Around the whole import, it would also delay Ctrl-C. A Ctrl-C during the import then terminates those workers, for which the first version waited. |
| With `stop_on_signals=True`, only forked workers survived SIGUSR1. | It is blocked while `multiprocessing` spawns a process. Blocked in the main thread for longer, it could not end a wait there. |
| A worker that printed still had the broken pipe, and its `BrokenPipeError` came back through `Pool.map`. | A thread opens the pipe again once its reader has exited, and discards the content. |

**Tests.** `tests/client/test_command_signals.py`.

**Cost.** A worker that handles SIGUSR1 itself must unblock it. Two functions of `multiprocessing` are wrapped, since it has no hook. A fork server that has started before the client's block has no mask.
A worker's write still fails in the moment before the pipe is opened again, or if the pipe is another user's.
