# The crowd benchmark, and the runs of version 0.3.0

## The whole job and the steady load

Each of three rounds ran 12c6ecb (version 0.2.0), the baseline 2460ae4, the peer and 9bbae0a in turn, on an idle AMD Zen 3 virtual machine with 32 CPUs and without AVX-512 IFMA.
The kernels were compiled beforehand. The three commits were driven by an outside script with the workload of `benchmarks/peers/whole_job.py`, which uses only the command and the public API.
Every model was exact. CPU figures are in CPU-seconds per million records.

| System | Round | Servers | Key service | Registries | Clients | Records/s |
|---|---|---|---|---|---|---|
| 9bbae0a, 12 million records | 1 | 18.22 | 14.71 | 2.43 | 29.35 | 452,000 |
| | 2 | 17.53 | 14.40 | 2.14 | 28.13 | 491,000 |
| | 3 | 17.62 | 14.48 | 2.15 | 28.49 | 501,000 |
| 12c6ecb, 12 million records | 1 | 37.08 | 31.79 | 3.98 | 49.16 | 317,000 |
| | 2 | 37.15 | 32.12 | 3.68 | 48.08 | 313,000 |
| | 3 | 34.86 | 30.74 | 2.94 | 45.43 | 349,000 |
| libsodium and Valkey, 1 million records | 1 | 79.11 | 74.50 | 4.61 | 205 | 94,000 |
| | 2 | 80.51 | 75.70 | 4.81 | 210 | 93,000 |
| | 3 | 79.21 | 73.90 | 5.31 | 204 | 95,000 |
| 2460ae4, 1 million records | 1 | 98.78 | 82.02 | 15.45 | 264 | 77,000 |
| | 2 | 98.56 | 81.52 | 15.74 | 271 | 75,000 |
| | 3 | 98.52 | 82.13 | 15.09 | 270 | 74,000 |

The servers' cost fell by half, and nine tenths of that is the key service's [AVX2 kernel](oprf-doubles.md). The two slow systems got fewer records to keep the rounds short, so fixed costs weigh more in their rows.

The same rounds ran `bodega bench --server-cpus 0-5 --client-cpus 8-19`, without a wrong answer:

| Commit | Round | Server CPU-s per million records | Million records/s | Claim p99 at half of the peak, ms |
|---|---|---|---|---|
| 9bbae0a | 1 | 1.61 | 3.24 | 23 |
| | 2 | 1.97 | 2.69 | 62 |
| | 3 | 1.62 | 3.31 | 26 |
| 12c6ecb | 1 | 1.83 | 2.89 | 40 |
| | 2 | 2.05 | 2.55 | 45 |
| | 3 | 1.57 | 3.32 | 32 |

The ranges overlap, so these runs show no change in the steady load's cost. Its goal of 1.1 is missed.
