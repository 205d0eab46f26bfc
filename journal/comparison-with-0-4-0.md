# Release 0.5.0 beside 0.4.0, on the published benchmarks

**Problem.** Release 0.4.0 repeated two benchmarks, and [a halved rate](regressions-of-0-4-0.md) in another went unnoticed.

**Method.** e250239 and the commit of each batch alternated three times, on a fresh virtual machine with 32 cores per batch. Each commit ran its own scripts, except that both ran the newer `update_throughput.py`.
Two hours were available, so small benchmarks ran in parallel on separate cores, with one disk. Options are those of docs/performance/. Commas separate the runs, in order.

## Clients and small services: abd5739f, Zen 3 without IFMA

| Figure | Now | 0.4.0 |
|---|---|---|
| `client_scale`: first step; all registered, s | 0.99, 1.23, 0.96; 2.93, 3.39, 2.83 | 1.09, 1.23, 1.01; 3.99, 3.33, 2.86 |
| Thousand records per CPU-s; peak MiB | 271, 249, 265; **254, 253, 255** | 213, 228, 266; 232, 230, 231 |
| `commands`, s: `init`; first `up` | 2.18, 2.13, 2.12; 14.0, 16.1, 15.5 | 2.45, 1.95, 1.92; 15.3, 11.9, 12.0 |
| `status`; `member add` | 0.54, 0.62, 0.49; **0.52, 0.57, 0.57** | 0.54, 0.54, 0.50; 0.44, 0.42, 0.41 |
| `lookup`; `model export` | 0.62, 0.66, 0.60; 0.65, 0.64, 0.56 | 0.72, 0.58, 0.53; 0.68, 0.58, 0.54 |
| `overlap`; cached | 3.79, 3.39, 3.43; 0.62, 0.61, 0.52 | 4.29, 3.37, 2.98; 0.67, 0.54, 0.44 |
| `train`; `audit` | 4.01, 4.11, 3.47; **1.26, 1.19, 1.06** | 4.37, 3.52, 3.36; 0.97, 0.90, 0.81 |
| `up` with a 200 MB model | **9.71, 10.24, 9.58** | 7.82, 7.54, 7.14 |
| `sources_throughput`, µs, scan; read: JSON Lines | 2.56, 2.05, 2.04; 2.64, 2.19, 2.07 | 3.08, 2.32, 1.99; 3.18, 2.30, 2.19 |
| zstd | 2.42, 2.59, 2.44; 2.12, 2.61, 2.78 | 3.41, 2.98, 2.82; 3.06, 3.04, 3.17 |
| gzip | 3.08, 3.22, 3.36; 2.06, 2.10, 3.23 | 4.00, 3.22, 3.31; 3.11, 2.09, 2.23 |
| xz | 6.90, 7.44, 6.76; 2.12, 2.45, 2.18 | 8.35, 7.34, 6.64; 2.37, 2.07, 2.90 |
| bzip2 | 10.1, 10.2, 9.56; 2.94, 2.01, 2.07 | 11.1, 10.5, 9.79; 2.26, 2.15, 2.07 |
| Chat | 6.26, 8.07, 6.61; 6.34, 10.2, 6.61 | 8.96, 7.33, 7.47; 9.65, 10.8, 5.50 |
| Parquet | 3.39, 3.37, 3.47; 2.44, 1.91, 1.92 | 3.90, 3.62, 3.36; 2.62, 3.02, 1.95 |
| Arrow | 2.81, 3.33, 3.02; 2.00, 3.21, 2.22 | 4.31, 3.31, 2.94; 2.75, 2.50, 2.30 |
| Text lines | 3.58, 3.53, 3.38; 1.92, 1.89, 1.81 | 3.71, 3.24, 2.92; 1.98, 2.32, 2.01 |
| CSV | 4.59, 4.58, 4.55; 1.76, 1.85, 1.99 | 4.76, 4.65, 4.63; 1.89, 2.20, 1.89 |
| TSV | 4.90, 5.04, 5.21; 2.19, 2.10, 2.71 | 5.65, 4.87, 4.64; 2.38, 1.81, 1.87 |
| JSON array | 5.80, 7.08, 6.10; 2.01, 2.09, 2.52 | 6.99, 5.86, 5.56; 2.46, 2.38, 2.18 |
| `trainer_loop`, thousand records/s; `load_model`; `submit`, ms: no delay | 118, 113, 141; 3.5, 3.6, 2.8; 10.8, 11.6, 8.8 | 111, 131, 135; 3.7, 3.2, 3.4; 12.1, 9.8, 9.6 |
| 80 ms | 24.1, 24.1, 23.9; 49, 47, 48; 91, 91, 91 | 22.6, 23.1, 23.8; 53, 53, 51; 94, 92, 91 |
| 80 ms, 4 MB | 14.9, 14.8, 15.2; **20, 15, 15**; 223, 230, 222 | 7.62, 7.88, 7.95; 10, 10, 9; 492, 479, 476 |
| `slow_link`: s; sent per useful byte | 99, 101, 98; 1.11, 1.12, 1.14 | 94, 103, 93; 1.12, 1.22, 1.14 |
| `task_recovery`, discarded records of seeds 0 to 2: without; with recovery | 2,035, 1,615, 1,385; **1,145, 600, 470** | 2,035, 1,610, 1,380; 800, 475, 5 |
| All records shared, seed 0 | 1,725; **1,720** | 1,725; 1,560 |
| `key_service_overload`, 16 members: thousand records/s; CPU µs | 63.9, 65.3, 73.6; 15.6, 15.2, 13.5 | 68.9, 71.2, 67.0; 14.4, 13.9, 14.8 |
| 4,000 members: thousand records/s; MiB | 59.7, 60.3, 61.4; **1,089, 1,093, 1,096** | 56.4, 61.3, 62.8; 989, 1,003, 1,010 |
| `session_opening`, longest, s: no, one and two paused gateways | 0.25, 0.27, 0.29; 1.37, 1.36, 1.37; 2.08, 2.15, 2.09 | 0.27, 0.28, 0.28; 1.38, 1.38, 1.38; 2.16, 2.12, 2.12 |
| `ledger_history`, slowest of three openings: open; snapshot; verify, ms | 31, 28, 19; 264, 253, 253; 524, 548, 442 | 31, 21, 31; 272, 246, 235; 532, 390, 440 |
| Old; unknown update, ms; sealing, µs | 1.07, 1.10, 0.90; 1.40, 1.64, 1.29; 17.2, 18.0, 15.9 | 1.45, 1.13, 1.02; 1.31, 1.38, 1.02; 17.2, 16.2, 16.6 |
| `store_throughput` with slack, µs per update: stores; aggregators; p99, ms | 924, 960, 827; **144, 168, 124**; 580, 584, 570 | 883, 811, 752; 80, 61, 59; 593, 570, 565 |
| Without slack: stores; aggregators; p50, ms | 2,669, 2,793, 3,077; **144, 156, 177**; 8.5, 9.2, 10.4 | 2,959, 2,836, 2,714; 76, 78, 67; 10.3, 9.1, 9.1 |
| `registry_cost --records 4000000 --members 8`, µs: registry; client | 2.02, 2.12, 2.02; 1.99, 2.11, 1.92 | 2.58, 2.05, 1.95; 2.08, 1.94, 1.82 |
| `large_takeover`, s: alone; beside a trainer | 0.5, 0.6, 0.5, 0.5, 0.6, 0.6; 3.0, 3.1, 2.5, 3.1, 3.1, 2.7 | |
| After expiries; after a restart | 34.9, 28.4, 28.1, 29.1, 26.1, 28.7; 14.6, 14.1, 14.8, 15.4, 14.2, 14.2 | |
| Peak MiB | 706, 775, 734, 749, 751, 765 | |

Bold figures are worse than every run of 0.4.0. Only `task_recovery` was traced. Its sources list unshared records first, and since a1ece8b8 claims no longer follow the source's order.
With shuffled sources, seeds 2, 3, 4 and 6 discard 1,390, 585, 410 and 880 records, against 1,465, 810, 565 and 900 for 0.4.0.

Three scripts were broken, and are repaired. In both releases `trainer_loop.py --aggregation mean` exceeded the norm limit, and `commands.py` submitted weights as a delta in its last steps. A mock in `registration_order.py` lacked a new argument.

## Overload and updates: 219e562a, Zen 3 without IFMA

Four benchmarks ran at once, which was a mistake: their latencies include each other's disk load. The timeouts were guessed, and too short for `hot-tags` (150 s) and `stranded` (165 s) in every run of both releases.
One `model_downloads` run of 219e562a that timed out had logged an operation on a closed `TCPTransport`; that was not traced.

| Figure | Now | 0.4.0 |
|---|---|---|
| `join-storm`: peak, million records/s; one join, s | 1.77, 1.63, 1.72; 7.57, 8.39, 8.11 | Timeout at 150 s, 1.46, 1.83; 13.1, 14.1 |
| p99, ms: quiet; storm; aggressive; quiet again | 70, 52, 129; 765, 217, 213; 758, 112, 319; 836, 868, 178 | 400, 755; 306, 2,512; 3,122, 2,041; 2,548, 3,905 |
| `update_throughput`: million parameters/s; server CPU-ms | 400, 402, 418; 7.42, 7.82, 7.54 | 216, 297, 154; 14.4, 12.8, 13.1 |
| Stores; gateways; aggregators | 5.18, 5.49, 5.22; 0.16, 0.18, 0.15; 1.37, 1.36, 1.45 | 9.65, 8.29, 8.55; 1.83, 1.69, 1.70; 1.97, 1.96, 1.92 |
| `model_downloads`: million parameters/s; p99 quiet; loaded, ms | Two timeouts at 90 s, 709; 28; 100 | 395, 434, timeout at 79 s; 44, 24; 382, 171 |
| `lone_member`, s: shortest; median; longest wait | 2.50, 2.77, 2.72; 2.91, 3.33, 3.26; 4.40, 3.97, 4.22 | The script does not run there. |
| `rolling_restart 1000 0.25`: peak, million records/s; longest wait, s | 1.57, 1.68, 1.63; 1.62, 2.39, 1.00 | |
| `rolling_restart 1000 0.5` | 1.73, 1.63, 1.76; 5.03, 7.38, 4.82 | |

Earlier single runs of `rolling_restart`, at 350,000 and 600,000 records/s, had waits of at most 0.71 and 2.17 s. The rate, the host and the commit all differ, and the cause was not isolated.

## The index and the crowd: 06291065, Zen 3 without IFMA

Each benchmark ran alone, except that the cold `registry_cost` and `large_model` ran during the fill of `rebuild_rate`. The virtual CPUs waited 343 and 607 s for the host in the third pair of runs, and at most 45 s in the others.

| Figure | Now | 0.4.0 |
|---|---|---|
| `crowd`: server CPU-s per million | 20.1, 19.5, 22.7 | 20.6, 21.5, 19.5 |
| Cores: key service; registries | 2.58, 2.53, 2.89; 0.89, 0.83, 0.99 | 2.57, 2.71, 2.56; 0.94, 0.90, 0.79 |
| Gateways; stores | 0.41, 0.41, 0.50; 0.12, 0.11, 0.14 | 0.46, 0.53, 0.43; 0.11, 0.13, 0.10 |
| Cores for training alone; trainers' idle time, % | **1.27, 1.45, 1.39**; 0.180, 0.175, 0.204 | 1.08, 1.14, 1.01; 0.195, 0.199, 0.186 |
| p99, ms: urgent claim; any claim; submission | 32, 63, 128; 2,112, 2,076, 2,091; 1,250, 631, 685 | 56, 39, 39; 2,391, 2,113, 2,113; 718, 663, 652 |
| Join: million tags/s; first batch p99, s | 4.70, 5.72, 3.64; 3.62, 2.01, 3.35 | 3.25, 3.80, 2.93; 9.71, 8.70, 8.36 |
| Join, p99, s: submission; urgent claim | **1.17, 1.05, 1.20**; 0.73, 0.93, 0.79 | 0.90, 0.81, 0.87; 8.86, 0.60, 0.46 |
| `index_beyond_memory`, thousand tags/s: join; storm | 387, 330, 432; **342, 342, 342** | 360, 413, 372; 350, 349, 345 |
| p99, ms: quiet; join | **46, 27, 37**; 210, 199, 222 | 14, 13, 23; 182, 207, 211 |
| p99, ms: rejoin; storm | 15, 13, 246; 197, 187, 192 | 18, 7, 99; 186, 192, 194 |
| Rejoin, s: first batch; all tags | **0.107, 0.131, 0.084; 0.74, 0.88, 0.72** | 0.082, 0.080, 0.076; 0.58, 0.53, 0.58 |
| `registry_cost --cold`, per record: buckets; pages; µs | 0.237, 0.209, 0.253; 0.094, 0.087, 0.096; 4.42, 4.46, 4.31 | 0.247, 0.227, 0.247; 0.219, 0.212, 0.220; 6.14, 6.47, 6.01 |
| `rebuild_rate`: MB; MB/s | 617, 584, 605; 260, **190, 189** | 483, 476, 509; 232, 222, 246 |
| p99, ms: quiet; rebuilding | 23, 29, 27; 35, 50, 45 | 28, 24, 24; 42, 33, 46 |
| `large_model`, s: load; submit; publish | 0.4, 0.5, 0.5; 2.1, 2.3, 2.0; 1.9, 2.1, 2.0 | 1.0, 1.1, 1.1; 3.1, 3.4, 2.5; 2.0, 3.1, 2.1 |
| `first_day`: thousand tags/s; small join, s | 889, 950, 866; 0.47, 0.37, 0.27 | |
| Per tag: reads; bytes; CPU µs | 0.012, 0.013, 0.015; 952, 928, 946; 2.06, 1.98, 2.11 | |
| p99, ms: quiet; join | 23, 14, 15; 143, 151, 154 | |
| `backup_restore 10000000 200000`, one run: restore; backup, s; claim p99 before; during, ms | 1.5; 17.5; 6.8; 9.8 | |

Training alone costs 29% more, but the next phase, which includes the same training, does not. Merges that the faster join leaves behind would explain it; that is an untested guess.

## The whole job, steady load, the model cycle and failover: eae6ea17, Zen 3 without IFMA

Each benchmark ran alone, except that the six runs of `trainer_loop` were simultaneous. For `model`, 0.4.0 had the scenario of 5036a0bb applied.

| Figure | Now | 0.4.0 |
|---|---|---|
| `whole_job`, CPU-s per million: servers; key service | 18.2, 17.3, 18.6; 15.0, 14.3, 15.2 | 18.9, 17.5, 18.4; 15.0, 14.4, 15.2 |
| Clients; thousand records/s | 31.3, 30.1, 32.0; 456, 474, 436 | 31.8, 30.0, 30.8; 445, 479, 455 |
| `steady`: million records/s; CPU-s per million | 3.94, 3.68, 4.05; 1.33, 1.45, 1.29 | 2.77, 2.86, 3.19; 1.96, 1.97, 1.70 |
| Claim p99, ms; key service, µs | 29, 30, 28; 15.0, 15.6, 14.0 | 38, 30, 38; 15.4, 14.0, 14.6 |
| `model`, 16 sessions: CPU-ms; million parameters/s | 15.6, 14.8, 14.2; 398, 308, 378 | 33.4, 32.5, 30.6; 181, 210, 205 |
| Claim p99, ms | 34, 55, 95 | 43, 74, 36 |
| `model`, 4,000 sessions: CPU-ms; million parameters/s; claim p99, ms | 9.79, 9.97; 834, 828; 83, 73 | Not repeated |
| `trainer_loop --aggregation mean --records 100000`: thousand records/s; `submit`, ms | **10.3, 10.3, 10.4; 173, 174, 173** | 13.3, 13.1, 13.4; 91, 92, 90 |
| `failover`: peak, million records/s; all reconnect; a connected member, s | 3.47, 3.34, 3.39; 5.84, 5.83, 5.44; 1.41, 0.57, 1.06 | Not repeated |
| Server, s: kill; pause; partition | 2.39, 2.03, 2.64; 2.44, 2.73, 2.20; 3.88, 3.21, 2.77 | |
| Site, s: kill; pause; partition | 2.52, 2.02, 2.19; 3.68, 3.21, 3.13; 2.79, 2.79, 3.18 | |

The suspected rise of the key service's cost did not reproduce. Claims' p99 with 16 members varies threefold, and its median is within the range of 0.4.0.
A submission to a `mean` run takes 82 ms longer, which is one round trip; that was not traced.

## Not repeated

| Benchmark | Reason |
|---|---|
| Every figure with IFMA, and the table of kernels | None of the four hosts had IFMA. |
| `scale_cluster.py` | It needs separate machines. |
| Model quality and `gpu_training.py` | They need hours or a GPU. |
| Valkey, PostgreSQL, etcd, libsodium and Flower | They run none of the changed servers. |
| `hot-tags` and `stranded` | Every run exceeded its timeout, and no time was left for longer ones. |
| `mass_join.py`, `dense_machine.py`, `rolling_upgrade.py`, and the variants of `first_day.py` and `lone_member.py` | No time. They were measured during this release's development. |
| The crowd's variants; 50 million records in `client_scale.py` and `index_beyond_memory.py`; 30 million updates in `ledger_history.py`; 780 s of `key_service_overload.py`; other options of `registry_cost.py` and `update_throughput.py` | No time. A smaller size or the default ran. |
| `pytorch_loop.py` | The docs have no figure of it. |
