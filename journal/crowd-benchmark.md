# The crowd benchmark, and the runs of version 0.3.0

## Problem

The main figure came from [16 fast members](whole-job-benchmark.md), which send few, large requests. A collective has 4,000 slow ones, so its cost is per request and per connection.
No benchmark had let them all register at once either, although every run begins that way.

## Why three phases

`bodega bench --scenario crowd` runs production clients through three phases, because each has another bottleneck and one average would hide two of them.

1. **The join.** All members register at once, which saturates the servers. Cost says little here. The figures are the rate, the latencies of members that already train, and lost leases.
2. **Training alone**, once the join's merges have ended. This is the cost of renewals, claims and submissions, which tagging would otherwise dwarf.
3. **Training while new members tag and register as many records from raw text.** Over a run each record is tagged, registered and claimed once, so equal rates give a record's whole cost.
   This is the main figure. It divides by the lower of the two rates, so joiners that fall behind cannot improve it.

The 4,000 members' 600 million records are pre-tagged, since tagging them would take the key service alone two CPU-hours with AVX2. Raw text gets other tags than a pre-tagged record,
so **the five raw-text joiners share records only with each other**. Real joiners would also meet records that the crowd holds or has trained; this benchmark does not measure that.

Each member has 1,500 unique records per shard. The earlier shape, `--crowd-shape many-shards`, has 190, which makes claims smaller and more frequent than real corpora do.

## The crowd's runs

`bodega bench --scenario crowd --server-cpus 0-8 --client-cpus 10-31` ran alternately on 20dc028, which is version 0.2.0 with this benchmark, and on d7dbbc2.
The host was an idle AMD Zen 3 virtual machine with 32 CPUs and without AVX-512 IFMA.

| | 20dc028, run 1 | Run 2 | Run 3 | d7dbbc2, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| Violations, which include lost healthy leases | 41 | 1,024 | 0 | 0 | 0 | 0 |
| **Join:** million tags registered per second | 3.15 | 2.13 | 4.28 | 6.50 | 6.09 | 5.43 |
| First batch, p99 in s | | | 96 | 3.68 | 1.75 | 2.59 |
| Submission, p99 in s | | | 40 | 0.83 | 0.92 | 0.93 |
| Any claim, p99 in s | | | 3.84 | 2.25 | 2.25 | 2.30 |
| Urgent claim, p99 in s | | | | 0.60 | 0.78 | 0.79 |
| **Training alone:** server cores | 2.42 | 2.88 | 2.55 | 1.31 | 1.25 | 1.28 |
| Registries' cores | | | 1.73 | 0.54 | 0.53 | 0.63 |
| Gateways' cores | | | 0.55 | 0.68 | 0.63 | 0.56 |
| Stores' cores | | | 0.26 | 0.09 | 0.08 | 0.09 |
| **Training and tagging:** server CPU-s per million records | | | 36.8 | 19.4 | 18.4 | 18.8 |
| Key service's cores | | | 4.82 | 2.57 | 2.50 | 2.55 |
| Registries' cores | | | 1.80 | 0.78 | 0.71 | 0.73 |
| Gateways' cores | | | 0.49 | 0.42 | 0.37 | 0.37 |
| Stores' cores | | | 0.22 | 0.09 | 0.08 | 0.09 |
| Claims per second | | | 244 | 127 | 130 | 135 |
| Any claim, p99 in s | | | 0.054 | 2.06 | 2.05 | 2.12 |
| Urgent claim, p99 in s | | | | 0.030 | 0.019 | 0.018 |
| Submission, p99 in s | | | 0.10 | 0.66 | 0.61 | 0.62 |
| Trainers' idle time | | | 0.17% | 0.17% | 0.17% | 0.17% |

20dc028 does not tell urgent claims from others. Of its first two runs only the progress lines remain: my script failed to parse the output of a run with violations, which has more text after the result's JSON.
So the kinds of those violations are unknown, although this join is known to cost 0.2.0 healthy leases. Its other figures come from its one clean run, which had the fastest join.

- The total and the cost of training both fell by half. The key service gave 11.4 of the 18 CPU-s saved, and the registries 5.4.
- The goal of 11 CPU-s is missed on this CPU, where the key service alone takes 12.8. All other servers take 6.0.
- Training misses its goal of one core. The gateways did not get cheaper in that phase, and now take half. They cost less in the next phase, which has more load; I did not find out why.
- Urgent claims during the join take three times their goal of 0.25 s.
- Batching has a price. After the join, the p99 of a submission rose from 0.1 to 0.6 s, and that of a claim from 54 ms to 2.1 s. Trainers were no more idle for it.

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

## With IFMA

These runs are of d148416 on an AMD Zen 5 virtual machine with 32 CPUs, five of which ran tests. The crowd had `--server-cpus 0-8 --client-cpus 14-31`, did not alternate with 0.2.0, and had no violation.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Join:** million tags registered per second | 3.42 | 3.79 | 3.78 |
| First batch, p99 in s | 6.15 | 4.73 | 4.71 |
| Submission, p99 in s | 1.00 | 0.90 | 0.98 |
| Urgent claim, p99 in s | 0.62 | 0.58 | 0.68 |
| **Training alone:** server cores | 1.32 | 1.39 | 1.44 |
| **Training and tagging:** server CPU-s per million records | 11.9 | 12.6 | 12.5 |
| Key service's cores | 0.72 | 0.78 | 0.77 |
| Registries' cores | 1.02 | 1.07 | 1.06 |
| Gateways' cores | 0.51 | 0.53 | 0.52 |
| Stores' cores | 0.11 | 0.12 | 0.12 |

The goal of 11 CPU-s is missed here too, and so is the join's rate. The servers other than the key service cost 8.6 CPU-s, against 6.0 on the idle Zen 3.
These runs cannot tell how much of that is due to the host and how much to the tests beside them.

Two variants ran once each, without a violation. The `mean` run also has smaller corpora, so its higher cost need not come from the rule alone.
In the `many-shards` join one registry logged a stale ledger feed, although no fault was injected.

| | `--aggregation mean --records 100000` | `--crowd-shape many-shards` |
|---|---|---|
| **Join:** million tags registered per second | 3.49 | 0.96 |
| First batch, p99 in s | 3.84 | 10.4 |
| Submission, p99 in s | 0.85 | 2.34 |
| Urgent claim, p99 in s | 1.08 | 3.99 |
| **Training alone:** server cores | 2.07 | 2.12 |
| **Training and tagging:** server CPU-s per million records | 14.8 | 15.8 |
| Claims per second | 150 | 946 |

The whole job with 12 million records did alternate, and every model was exact. CPU figures are in CPU-seconds per million records.

| Commit | Round | Servers | Key service | Registries | Clients | Records/s |
|---|---|---|---|---|---|---|
| d148416 | 1 | 7.96 | 3.82 | 2.82 | 21.11 | 615,000 |
| | 2 | 7.66 | 3.84 | 2.62 | 20.64 | 641,000 |
| | 3 | 8.01 | 3.91 | 2.79 | 21.13 | 592,000 |
| 12c6ecb | 1 | 9.19 | 4.70 | 3.21 | 22.71 | 586,000 |
| | 2 | 9.08 | 4.75 | 3.08 | 22.43 | 597,000 |
| | 3 | 8.35 | 4.51 | 2.73 | 21.20 | 656,000 |

The servers' median fell by 12% and the clients' by 6%. The rates overlap.
