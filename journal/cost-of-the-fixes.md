# What the fixes of 0.4.0 cost

## The whole job

`python benchmarks/peers/whole_job.py` ran alternately on 9b86628 and beffc91, on a 32-core AMD EPYC virtual machine whose host was busy during most runs. Every model was exact.

| Per run | 0.3.0 | 0.4.0 |
|---|---|---|
| Server CPU-seconds per million records | 21.5, 21.6, 16.7 | 21.6, 16.1, 19.8 |
| Client CPU-seconds per million records | 32.4, 33.1, 26.5 | 32.6, 25.3, 32.3 |
| Thousand records per second | 353, 327, 552 | 357, 558, 327 |

The host's load outweighs any difference. Each version had one run on a quiet host, with 16.7 and 16.1. Of the warm-up runs, that of 0.3.0 reached the timeout of 120 s, and that of 0.4.0 cost 22.9.

It ran again on 9b86628 and 4a1ad44, with exact models. Only the first pair had a quiet host.

| Per run | 0.3.0 | 0.4.0 |
|---|---|---|
| Server CPU-seconds per million records | 17.0, 22.4, 17.6 | 16.8, 24.5, 20.6 |
| Client CPU-seconds per million records | 27.5, 36.7, 28.1 | 26.4, 39.3, 34.2 |
| Thousand records per second | 545, 258, 489 | 551, 181, 376 |
| Seconds that the virtual CPUs waited for the host | 1, 549, 45 | 0, 1,029, 90 |

The last comparison was of 9b86628 and cef3579, which has the released source, on a quiet host and with exact models.

| Per run | 0.3.0 | 0.4.0 |
|---|---|---|
| Server CPU-seconds per million records | 18.2, 16.6, 17.2 | 17.6, 16.9, 16.9 |
| Client CPU-seconds per million records | 30.2, 26.7, 27.8 | 27.7, 26.8, 27.2 |
| Thousand records per second | 497, 555, 529 | 522, 542, 535 |

Each bug's file has its own waits and refusals.

## The crowd

`bodega bench --scenario crowd --server-cpus 0-8 --client-cpus 10-31` ran alternately on 9b86628 and 2a62a35, on a 32-core AMD EPYC without IFMA. The host was busier during the first pair. No run had a violation.

| Per run | 0.3.0 | 0.4.0 |
|---|---|---|
| Server CPU-seconds per million records | 20.2, 19.0, 19.4 | 19.9, 19.0, 19.2 |
| Server cores for training alone | 1.18, 1.17, 1.28 | 1.12, 1.09, 1.11 |
| Submission, p99, in seconds | 0.62, 0.62, 0.61 | 0.66, 1.09, 0.65 |
| Join: million tags registered per second | 4.6, 6.2, 5.8 | 3.3, 3.6, 3.6 |
| Join: first batch, p99, in seconds | 5.6, 5.5, 4.4 | 9.6, 7.4, 9.2 |
| Join: submission, p99, in seconds | 1.25, 1.31, 1.06 | 0.83, 0.82, 0.84 |

Training costs the same, but a mass join registers 38% more slowly. Which fix causes that has not been traced.

It ran again on 9b86628 and ea73fa9, which has the released source, on a quiet host and without a violation.

| Per run | 0.3.0 | 0.4.0 |
|---|---|---|
| Server cores for training and tagging | 3.71, 3.69, 3.79 | 3.94, 3.92, 3.92 |
| Server cores for training alone | 1.12, 1.20, 1.13 | 1.21, 1.13, 1.14 |
| Submission, p99, in seconds | 0.61, 0.61, 0.61 | 0.62, 0.64, 0.64 |
| Urgent claim, p99, in milliseconds | 35, 33, 24 | 71, 26, 25 |
| Join: million tags registered per second | 5.2, 5.7, 6.7 | 4.3, 3.7, 3.7 |
| Join: first batch, p99, in seconds | 4.7, 2.7, 4.1 | 6.1, 7.6, 8.0 |
| Join: submission, p99, in seconds | 1.20, 1.04, 0.96 | 1.08, 0.91, 0.83 |

Here training with tagging costs the servers 6% more, and the join registers 34% more slowly.
