# Stopping and sizing tasks in a batch queue

## Problem

SIGUSR1, the usual warning of a scheduler, killed `bodega train`, and SIGTERM killed a Python member. The running task was lost, and its records stayed claimed for a lease.
A task of 4,096 short chats takes about 40 minutes with a 135M model on two CPU threads, so a count of records does not bound that loss.

## One way to stop

Every connector already asks `task.is_over` before a step, and finishes the records that it has split. Signals, the deadline and the time limit only make that true. No connector has its own handler or timer.
On ranks other than 0 a signal sets a flag, which the next collective delivers, and rank 0 stops all ranks at one step.
Python runs no handler within a collective, so one long broadcast hid the signal while rank 0 waited for records or for the service (K272). During those waits a thread of rank 0 now starts a collective every 0.2 s.
`signal.set_wakeup_fd` would need no polling, but a process has only one such descriptor, and asyncio uses it.

| Decision | Alternative | Why |
|---|---|---|
| `stop_on_signals` is off by default in Python | Always on | Handlers are global to the process. A program that SIGTERM used to end would run on after its loop, as if all records were done. |
| In the command, SIGUSR1 does not count as the first of two signals | Treat it like SIGTERM | Slurm sends SIGTERM after the warning, which would end the upload. |
| The renewal process ignores both signals | Let the client restart it | A scheduler may signal the whole job, just when the lease is needed to submit. The process still exits with its parent. |
| The deadline is the time at which training stops | Estimate the upload, and stop earlier | The first task has no estimate. The user knows the margin, as with `--signal`. |
| The Slurm example uses `--signal=B:` and `exec` | `srun` | By sbatch(1), `B:` signals the batch shell alone, so no worker dies. By slurm.conf(5), a preempted job's tasks get SIGTERM twice, and its batch script once. |

## Sizing by time

Ending a task at its limit is not enough. The connectors read all of a task's records first and plan a learning rate schedule over them, so each task would tokenize and hold thousands of records that it
does not train, and end within its warmup. Later tasks therefore get 90% of what fits at the last rate. In the simulator, with room for 40 records and `max_records=100`, the first task reads 100 and each later one under 40.

The time starts after the model's download, and the limit applies only once a record is marked. Otherwise a limit below the time of a download or a step would train nothing for ever.

## `bodega doctor`

The protocol had no way to read the servers' time or the remaining quota. Evaluating a test element would use quota and show only that one is left, so `DescribeRun` got `unix_time`, and the key service `GetRemainingQuota`.
That answer includes the collective's limit only in its last batch, because it would otherwise show how much the other members tag. With servers of release 0.4.0, both checks are skipped.
