# What the fixes of 0.4.0 cost on the whole job

`python benchmarks/peers/whole_job.py` ran alternately on 9b86628 and beffc91, on a 32-core AMD EPYC virtual machine whose host was busy during most runs. Every model was exact.

| Per run | 0.3.0 | 0.4.0 |
|---|---|---|
| Server CPU-seconds per million records | 21.5, 21.6, 16.7 | 21.6, 16.1, 19.8 |
| Client CPU-seconds per million records | 32.4, 33.1, 26.5 | 32.6, 25.3, 32.3 |
| Thousand records per second | 353, 327, 552 | 357, 558, 327 |

The host's load outweighs any difference. Each version had one run on a quiet host, with 16.7 and 16.1. Of the warm-up runs, that of 0.3.0 reached the timeout of 120 s, and that of 0.4.0 cost 22.9.
The crowd has not been timed. Each bug's file has its own waits and refusals.
