# Why `--trainer` has no supervisor process

**Problem.** A signal to the whole job also reaches a trainer's workers ([K142](k142-group-sigterm-hangs-pool.md), [K587](k587-subprocess-of-an-import.md)), and an unwritable log fails their writes ([K588](k588-worker-writes-to-broken-pipe.md), [K600](k600-unwritable-log.md)).
`cli/signals.py` has 300 lines of masks and deadlock detection for that. A supervisor might replace them: it runs the trainer in a session of its own, forwards signals to it alone, and relays its output.

**Experiment.** `experiments/supervised_trainer.py` has that supervisor, in 17 lines, and runs seven probes that handle the stop signals and have none of the command's masks.

| Does the batch finish? | Directly | Supervised |
|---|---|---|
| SIGTERM to the process group, with a `Pool` | No | Yes |
| SIGINT to the group, with a subprocess | No | Yes |
| A subprocess writes to a full disk | No | Yes |
| SIGTERM to every process, with a `Pool` | No, it hangs | No, it hangs |
| SIGUSR1 to every process, with a subprocess | No | No |
| `fsync` of a log file | Yes | No |
| A prompt on `/dev/tty` | Yes | No |

**Decision.** It is not used. A session protects only against a terminal and `timeout`. systemd and Slurm signal every process of the job, so the masks and the deadlock detection would have to stay, with K142 and K587.
The relay breaks programs that work today, as K600's own attempt did. K745 needed no supervisor, and has [its own fix](k742-closed-terminal.md).
