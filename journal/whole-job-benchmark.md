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
