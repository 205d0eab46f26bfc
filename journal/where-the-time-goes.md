# Where the main job's time goes

**This is not the full size.** The brief has 4,000 members and 80 billion records. No cluster was available, so this ran on the largest machine at hand: one virtual machine
with 32 AMD EPYC (Zen 5) cores, 125 GB and one disk, otherwise idle. All members and servers share it, and a member's process stands for a machine. There is no network delay, fault or GPU.

```sh
python benchmarks/peers/time_breakdown.py --members 32 --records 64000000 --repeats 3   # the brief's smallest holdings
python benchmarks/peers/time_breakdown.py --members 160 --records 16000000               # five members per core
```

The source is 3090c925, with default settings and 500-byte records, a third of them from a shared pool. The corpus had just been written, so it was in the page cache.
Every exported model was exact, and no member lost a lease or an update. The first column gives the run with the median time, and the range of all three.

| | 32 members, 64 million records | 160 members, 16 million (one run) |
|---|---|---|
| **Time** | **48.7 s** (48.5-53.0) | **21.1 s** |
| Limit | 18.3 s (18.1-18.8) | 4.5 s |
| Time over limit | 2.7 (2.7-2.8) | 4.7 |
| **Phase ends: half, 90% and all of the members** | | |
| Started and opened | 1.4, 1.7, 2.2 s | 7.3, 10.6, 12.7 s |
| Tagged | 34.6, 35.1, 35.7 s | 16.3, 18.0, 19.2 s |
| Registered | The same, within the 0.1 s of a sample | 16.5, 18.3, 19.4 s |
| Trained | 46.9, 47.8, 48.6 s | 19.2, 20.3, 20.9 s |
| Closed | 46.9, 47.9, 48.6 s | 19.3, 20.3, 20.9 s |
| Long tail, from 90% to the last | 0.7 s (0.5-0.7) | 0.6 s |
| **Requests: median, 99th percentile** | | |
| Evaluating a batch at the key service | 68, 322 ms | 464, 1,883 ms |
| Registering | 47, 162 ms | 115, 701 ms |
| Claiming | 17, 114 ms | 48, 451 ms |
| Submitting an update | 38, 176 ms | 68, 575 ms |
| Renewing a lease | 277, 597 ms | 380, 743 ms |
| **The 32 cores, until 90% had closed** | | |
| Computing, outside the kernel | 63% (60-63) | 84% |
| In the kernel, which includes all sending and file copies | 11% (10-12) | 13% |
| Idle while the disk is awaited | 1% (1-2) | 0% |
| Idle otherwise | 24% (22-26) | 2% |
| Taken by the virtual machine's host | 1% (0-4) | 0% |
| Sent over loopback | 233 MB/s | 141 MB/s |
| Written; time for which the disk was busy | 255 MB/s; 36% | 140 MB/s; 32% |
| **The members' training threads, until then** | | |
| Running | 4% | 3% |
| Waiting for a core | 8% | 26% |
| Blocked while opening | 1% | 4% |
| Blocked for the next task | 6% | 29% |
| Blocked for batches: claims, reads and the GIL | 43% | 27% |
| Blocked for an update's verdict | 37% | 11% |
| **CPU-seconds of the whole run** | 1,139 (1,104-1,228) | 636 |
| Members | 804 | 525 |
| Key service | 186 | 51 |
| Registries; stores; gateways | 106; 24; 18 | 41; 7; 12 |

**The limit** is the record count over the rate at which all 32 cores together parse, hash, blind, evaluate and unblind batches from memory, with Bodega's own kernel and no I/O.
It is measured for 5 s before each run. Every record needs that work, even a duplicate. A faster kernel would lower it, so it is no physical bound.

**Why the last were last.** They were the last to finish tagging: the correlation of the two times was 0.6 to 0.8, and 0.95 with 160 members. They had no more work, no fault and no slower machine.
They trained 0.5% fewer records than the median member, or 2% with 160, because the others had won the shared ones.

## What stands in the way

The aim is twice the limit, 36.6 s for the first column. The tail is 2% of the time, so it is not the problem.

- **The machine is busy.** The 1,139 CPU-seconds alone fill 32 cores for 35.6 s, against the limit's 586. The members use 804. With 160 members no core is idle, and the median member has opened only after 7.3 of 21 s.
- **After tagging, members wait.** The median member trains on for 12 s, one task of 4,096 records after another, and each waits about 38 ms for its verdict. That is probably most of the idle quarter; the cores were not sampled by phase.

Removing all idle time would only just reach the aim, so the members' cost per record must shrink too. Nothing has been changed yet. The time blocked for batches is not split between claims, reads and the GIL, nor
the kernel's time between sending and files. [An earlier timeline](main-job-throughput.md) found the same two phases with 16 members.

## The members' CPU time

A sampling profile of one member with 3 million of those records, on four cores of a busy host. It took 12.8 CPU-µs per record.

| Part | Share of the samples |
|---|---|
| The OPRF's kernel, SHA-256 and the blinding's randomness, which the limit counts | 29% |
| Reading, parsing, validating and chunking the source | 22% |
| Reading and verifying each record again for its task; `pread` alone has 13% | 19% |
| The event loop: TLS, registration, claims and the tag cache's files | 19% |
| The trainer's thread | 6% |

The largest part that could simply be removed was a search for byte order marks, with 2.4%. It now takes 0.02 µs per record instead of 0.34. No other single line has over 3%, apart from the kernel, SHA-256 and `pread`.
Twice the limit needs a quarter less time, so it needs both fewer second reads and no wait for verdicts, which this benchmark's trainer does not overlap. The ratio of 2.7 was not measured again.
