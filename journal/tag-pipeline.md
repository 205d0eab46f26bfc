# Tagging workers, failover, fair queuing and the quota

Since 0.2.0 tagging runs in [threads](oprf-kernel.md#design). The worker processes and the benchmarks named below are in commit 4c48f5f.
Since 0.3.0, [credits](key-service-overload.md) replace the service's queue and the probes.

## Client processes

The client's 127 µs of library calls per record must use several cores inside a user's training script.

| Option | Verdict |
|---|---|
| Threads | They compete with the training loop for the GIL: 9,100 µs per record next to a busy thread ([tag-scheme.md](tag-scheme.md)). |
| `multiprocessing` | Spawn runs the user's script again, and many have no `__main__` guard. Fork is unsafe with threads. Both pickle. |
| `python -m` workers on socket pairs | **Chosen.** A worker starts in 0.12 s of CPU with 32 MB, since it imports neither NumPy nor asyncio. |

- **Workers are stateless.** Blinding returns the unblinding scalars to the parent, which passes them to
  whichever worker finalizes. Keeping them in the worker would save 64 bytes of local traffic per record, but would
  tie a batch to a worker across the network call. Now a killed worker costs one repeated job. The parent's whole
  share is 2 to 2.6 µs per record, so one parent can feed about 50 ristretto255 workers or 10 with crypto_mb.
- **They start on demand.** The first 4,096 records are tagged in a thread, and after that at most one worker
  starts per 1,024 requested records. Many small clients on one machine start none.
- **End of input is not enough to stop an orphan.** If the script forks, as PyTorch's data loader does, the
  child keeps the socket open after the parent dies. Workers also compare their parent's pid each second.
- **The shared-key scheme uses no worker.** It takes 0.8 µs per record, less than the parent's share above.

## Failover

A batch can wait many seconds in a busy queue, so a short timeout would resend work when the service is already
overloaded, and a long one would stall on a paused process. Instead the client sends an empty request each second
while it waits. The service answers that at once. Without an answer in 5 s, the batch goes elsewhere.

The first version let a real batch find out whether a failed process had recovered. Reading the code showed the
flaw before any measurement: windows complete in order, so one silent process would have stalled the whole
pipeline for 5 s out of every 7. Failed processes are now probed in the background, and get no batch until they
answer. With two real processes and calls of 8,000 records that took 0.44 s, SIGSTOP of one process delayed one call
to 6.5 s, and the other 20 took at most 0.93 s. After SIGKILL no call took over 0.63 s. Every result was correct.

## Fair queuing

A process evaluates 128 elements (7 ms) for one member and moves to the next. Above 32,768 queued elements it
admits only members that have nothing queued, so a member with many workers cannot fill the queue against
a newcomer. It refuses everyone at 262,144. While a member with four workers saturated the only process, another
member's call of 100 records took a median of 44 ms, against 31 ms when quiet. With TLS, queuing and the quota, the process needs 5% more CPU than
the bare multiplication.

## The quota

The quota limits how many guesses a member that colludes with the registry can test.

| Option | Verdict |
|---|---|
| One count in the ledger | The registry's operator is the party that the quota guards against, and tagging would depend on the ledger. |
| Consensus among key nodes | Two nodes could no longer tolerate one failure. |
| The full quota in each process | The bound would grow with the core count: 32 processes, 32 quotas. |
| A quota per node, divided among its processes | **Chosen.** No coordination, and the bound is the quota times the node count. |

A client skips an exhausted process, so it can use every share. The default of 120 million lets a member tag 50
million records twice with only one node running.

A process writes an upper bound before it evaluates, 65,536 evaluations ahead, which is one fsync per member per
4 s of ristretto255 work. A crash therefore never refunds evaluations, and costs a member at most that many. When
the write fails, the request is refused and the client fails over. Deleting or restoring a process's data
directory resets its counts, which only the key service's operator can do.

## Six runs that never ended

On one kind of virtual machine, six runs of `benchmarks/tagging_end_to_end.py --records 4000000` at commit 4c48f5f did not end within 300 s, and
later runs of 2 million did. No logs were kept. Each row is one run of 4 million records with 16 clients, on another machine:

| Suspect | Run | Result |
|---|---|---|
| A bug that has since been fixed | Commits 2460ae4, 3c4bd09, 8efc401 and 433abe5 | All exact, in 47 to 85 s |
| Slow cores: worker pipes, or timeouts at the key service | One of those, with 16 clients, 32 workers and 14 key processes on 8 cores | Exact, in 85 s |
| The quota | Not run: a member needs 252,000 of its 17 million evaluations per process, and exhaustion raises an error | |
| The disk | A temporary directory of 2,700 MiB | **Nothing was trained in 150 s, and nothing failed** |

The corpora take 2 GB, a store refuses updates with under 1 GiB free, and clients rightly wait for the operator. So with
about 2.3 to 3.4 GB free, 2 million records work and 4 million wait. The clients said so, but in log files that the script showed only
when a client exited, and its timeout was an hour. A run that was then terminated also left its files and its servers behind, so
the next had less space. This reproduces every symptom; it does not prove that it happened there.

The script now checks the free space first, gives up with the cluster's problems and the clients' logs when a minute passes
without an accepted record, and cleans up on SIGTERM.
