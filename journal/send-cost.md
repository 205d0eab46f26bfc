# What a downloaded byte costs a store

**Problem.** `bodega bench --scenario model` took 3.0 CPU-ms per million parameters without the registries, against a goal of 1.5. Downloads are 97% of the members' bytes, so we suspected their path.
All figures are from four cores of a virtual machine whose other cores were busy. Single runs vary by 20%.

## The limit

`experiments/send_roofline.py` sends 256 MiB from memory over loopback. The sender's CPU-ms per MB, median and range of five:

| Piece | AES-GCM alone | `send` | Both | `sendfile` from a memory file |
|---|---|---|---|---|
| 64 KiB | 0.13 (0.11-0.14) | 0.19 (0.16-0.20) | 0.28 (0.26-0.29) | 0.15 (0.11-0.35) |
| 256 KiB | 0.15 (0.14-0.15) | 0.16 (0.16-0.22) | 0.28 (0.20-0.37) | 0.21 (0.13-0.23) |
| 1 MiB | 0.09 (0.09-0.09) | 0.13 (0.13-0.16) | **0.18** (0.15-0.21) | 0.14 (0.09-0.19) |

So a task's download of 0.41 bytes per parameter costs at least 0.07 to 0.12 CPU-ms per million. I had expected `sendfile` to be several times cheaper than `send`, which would have justified encrypting a version once for all members.
It is not, at least on loopback, so that was not built.

## The account

The thread's CPU time around each callback of the event loop, with 2,100 sessions, 18 updates/s and 90 MB/s of downloads. The three stores took 278 ms per second, or 15 ms per update:

| | ms/s |
|---|---|
| Encrypting and sending downloads | About 45, or 0.5 per MB |
| Their 51 requests per second | About 18 |
| Uploads of 125 KB: receiving, validating, logging, two replicas, the third copy and the acceptance | About 85 |
| Reads for folds | About 20 |
| Worker threads, mostly writes and syncs | 43 |
| Timers, the collector, the scrub and the event loop itself | The rest |

The callbacks that receive and send frames serve all kinds of request, so their time is divided by estimate. In `perf`, the interpreter has 48% of the samples, the kernel 30% and `cryptography` 9%.

**Downloads are a quarter of the stores' time, and their requests 6%.** One streaming request would replace 2.9 per task, and save about 4%. It was not built.
With 12 million parameters, the benchmark mostly measures the fixed cost of an update and of 4,000 sessions. Free downloads would leave its figure above 1.9.

## Pieces that fit the socket

A store encrypted 1 MiB into a shared buffer, and copied what the socket did not take. With a send buffer under about 3 MB, as on a member's link, that happened to every piece, and each such connection kept up to 1 MiB.
It now asks the kernel for the buffer's free space (`SO_MEMINFO`), and encrypts only that much. `experiments/paced_bulk_sender.py`, with eight receivers of 100 Mbit/s, CPU-ms per MB in three alternating runs:

| Send buffer | Before | After |
|---|---|---|
| 400 KB | 0.67-0.72 | **0.52-0.57** |
| 1 MB | 0.56-0.57 | **0.32-0.49** |
| Loopback's own, up to 4 MiB | 0.25-0.31 | 0.25-0.30 |

The benchmarks on one host have the last row's buffers, so they do not show this gain. What remains above the limit in the first rows is one wake-up per third of the buffer.

## The rise from 2.8 to 3.0

On 32 cores the figure [rose after a447d977](member-model-storage.md#the-cost-in-the-model-benchmark), while the members' slower loads cut the closed loop's rate by 13%. So I ran both commits at the same time, on the same cores, at an equal rate
(`--sessions 1100 --active-members 6 --task-seconds 0.6 --rounds 0 --duration 70`, one run):

| | Million parameters/s | Without registries | Stores | Gateways | Aggregators | Registries |
|---|---|---|---|---|---|---|
| a447d977 | 95 | 4.04 | 2.36 | 0.98 | 0.65 | 2.63 |
| 660249ef | 94 | **3.45** | 1.85 | 1.00 | 0.55 | 2.66 |

The servers' code had become cheaper, since checkpoints removed most copies of versions. On 32 cores the gateways and registries rose too, whose cost is equal here. So the rise came from the load: the sessions' fixed cost
is divided by fewer parameters, and the members' extra passes over memory compete for the shared cache. These two causes were not separated.

## The goals that are still missed

| CPU-ms per million parameters | Goal | Measured on four cores | Its bytes at the limit | Cause |
|---|---|---|---|---|
| Without registries; 1,100 sessions, closed loop | 1.5 | 2.3: stores 1.5, gateways 0.4, aggregators 0.4 | About 0.2 | 27 CPU-ms per update. No function has 5% of a store's time, apart from the sockets and the cipher. |
| `--sessions 16 --parameters 20000000`, with registries | 8 | 10.0: stores 5.5, aggregators 2.9, registries 1.4 | About 1.1 | Updates are not sampled, and a version follows every seventh. Servers exchange 6.8 bytes per uploaded byte, half of them versions, and hash and write most of those. |

The limit counts 0.25 CPU-ms per MB at each server's end of a transfer, and no hashing, disk or folding. Both rows are single runs, and after a later change of the checkpoints, two on three cores [took 8.5 and 8.6](../docs/performance/updates.md#the-whole-cycle) for the second. 32 loaded cores have always cost more than these four.

## On 32 idle cores

`bodega bench --scenario model` at 660249ef and at the later ad79312d, in turn on one otherwise idle machine. No run had a wrong answer.

| CPU-ms per million parameters | 660249ef | ad79312d |
|---|---|---|
| `--duration 20`, without the registries | 2.58, in one run | 2.50, 2.56 and 2.53 |
| Its stores; gateways; aggregators; registries | 1.68; 0.44; 0.46; 0.88 | 1.65-1.67; 0.38-0.41; 0.46-0.48; 0.85-0.91 |
| `--sessions 1100 --rounds 0 --duration 6`, without the registries | 3.72, 3.50 and 3.23 | 3.21, 3.46 and 3.69 |

**These runs show no gain, and the goal of 1.5 is still missed.** On another machine of the same type, 660249ef took 2.96-3.06 for the first row. So the lower figure in the manual comes from the machine, and not from the code.
