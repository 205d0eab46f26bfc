# What the fixes of 0.6.0 cost

`python benchmarks/peers/whole_job.py bodega claim-path` ran alternately on b56ce79d and fc8a499d, on a 32-core AMD EPYC virtual machine with a shared host. The whole job has 12 million records and 16 members;
the claim path is `bodega bench`. Every result was exact.

| Per run, after a warm-up | 0.5.0 | 0.6.0 |
|---|---|---|
| Whole job: thousand records per second | 486, 359, 435 | 501, 416, 471 |
| Server CPU-seconds per million records | 17.6, 20.0, 19.0 | 17.8, 19.2, 18.1 |
| Client CPU-seconds per million records | 28.9, 33.0, 31.0 | 28.8, 31.9, 30.4 |
| Claim path: million records per second | 3.8, 2.9, 3.7 | 3.8, 3.5, 3.5 |
| Server CPU-seconds per million records | 1.40, 2.05, 1.76 | 1.43, 1.86, 1.65 |
| Seconds that the virtual CPUs waited for the host | 35, 237, 88 | 8, 96, 31 |

The host's load outweighs any difference, and was higher during the runs of 0.5.0. In the warm-up, the whole job reached 493,000 and 486,000 records per second, and the claim path 4.2 and 3.5 million.

The model cycle and a PyTorch step ran alternately on b56ce79d and 6d3e2a40, on the same kind of machine and without a warm-up. The commands were `bodega bench --scenario model --sessions 16 --parameters 20000000 --duration 20`,
which found no violation, and `OMP_NUM_THREADS=4 python benchmarks/gpu_training.py tiny --device cpu --batch-sizes 2`.

| Per run | 0.5.0 | 0.6.0 |
|---|---|---|
| Model cycle: server CPU-ms per million parameters | 16.4, 17.3, 16.0 | 16.7, 15.1, 16.9 |
| Members' CPU-ms per million parameters | 11.5, 11.7, 10.9 | 11.9, 10.8, 10.6 |
| Million parameters per second | 376, 321, 306 | 372, 359, 295 |
| `train_model`, in percent of the plain loop's speed | 102.6, 103.8, 98.6 | 101.8, 99.7, 93.1 |
| Seconds that the virtual CPUs waited for the host | 1, 4, 50 | 13, 1, 66 |

The model cycle is unchanged within the noise. The step was 1 to 6 points slower in each pair, although the ranges overlap.

A recipe's tagging has not been compared. [K430](k430-rollback-in-connectors.md) has the cost of the checksums in each step, and each bug's file its own waits and refusals.
