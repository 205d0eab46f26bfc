# The whole job as the main benchmark

## Problem

The main figure was 1.3 CPU-s per million records, for records that were already tagged and claimed in large batches. From raw text,
with production clients, the servers spent 88, the same as before any of the claim path's optimizations. The benchmark had directed
the work at 1.3% of the cost.

## Decision

`benchmarks/peers/whole_job.py` uses only the command line and the public API, counts every process that `bodega status` lists and
their supervisors, and compares the exported model with the one that the corpus implies.

The peer is what an engineer would assemble from libraries: libsodium's OPRF behind a forking TCP server, and the Valkey registry. It
gets the same files and the same check. Every simplification favours it: no TLS, leases, quotas, cache, verified answers or stored
updates, and each member removes its own duplicates in memory first.

Two things change the figure more than most optimizations, so report them with it: whether the CPU has AVX-512 IFMA, and whether its
virtual CPUs are [hardware threads](oprf-kernel.md#tuning).

## Version 0.2.0 against the earlier commits

An outside script with the same workload, which uses only the command and the public API. 4 million records, 16 members, three alternating runs on a Zen 5 with 32 virtual
CPUs, every model exact. Medians and ranges, in CPU-s per million records.

| Commit | Servers | Key service | Registries | Clients | Records/s |
|---|---|---|---|---|---|
| 2460ae4, the baseline | 96 (91-97) | 82 | 12.6 | 218 | 95,000 |
| 4c48f5f | 93 (92-98) | 81 | 11.0 | 212 | 98,000 |
| 9aa69a5 | 9.2 (8.6-9.5) | 5.3 | 2.8 | 26 | 524,000 |

With 12 million records the same script gave 10.2, 8.7 and 8.1 for 9aa69a5, at 687,000 to 748,000 records/s. Half an hour earlier it had given 6.9 and 908,000 for nearly the same code. We did
not find the cause of that difference; the virtual machine shares its host.
