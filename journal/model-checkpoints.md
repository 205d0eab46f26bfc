# Exact weights only at checkpoints

**Problem.** With 16 members a version holds two updates of 0.27 bytes per parameter. It wrote 12 bytes of weights, round sum and momentum to two stores, although tasks read only its difference of 0.4 bytes.

| Option | Bytes per parameter and update, one copy, computed | Verdict |
|---|---|---|
| Every version is exact | 6.2 | |
| Write the momentum only when a round ends | 4.3 | The weights and the round sum change with every update. |
| A quarter as many versions | 1.6 | Adds 0.008 or more to the loss. |
| **Exact weights every 64 updates** | 0.4 | Chosen. The updates are durable anyway. |

A version between checkpoints repeats the checkpoint's `slices`, so repair, audit and node removal keep those blobs with no new code. Whatever asked which updates the stores must keep now asks `exact_update_number`.
A wait for an update outside a task's start requests exact weights, so exports and backups needed no new request. Such a checkpoint may have no new update.

An aggregator continues from its cached slice, or else folds all updates since the checkpoint again. The two differ by F32 rounding. We first meant to replay the version boundaries to get equal bits,
but nothing needs them: slices are independent, and only the published digest counts. Slices stay with one aggregator between checkpoints, because a stolen slice costs a whole replay.
A model that exceeds the caches is replayed for every version, so it gets a checkpoint every 6 updates, near the minimum of replay plus write by arithmetic.

**Costs.** Only checkpoints can be exported by version number. Without an aggregator, `--allow-incomplete` may lack up to 63 updates that tasks have already seen. Updates stay on the stores for longer, and those of a slow run get a third copy.

**Measured** with 16 members, 20 million parameters and tasks of 5 s, on four shared cores, one run each: 33.2 CPU-ms per million parameters at 8.5 updates per version before the whole rebuild of the model path, and 18.9 at 1.9 after it.
Checkpoints were not measured alone. Of the 18.9, the stores take 9.8, the aggregator 4.4 and the registries 3.2. Differences under 1 MiB pass through the stores' log, and the aggregator's largest part is decoding into a new array for each version.

## Memory and many tensors

`init`, the first version and an export with metadata each made passes over a mapped file, which left all of it resident. `BufferList.iter_parts` now unmaps behind itself. Slices stop growing at 64 MiB, so a model of 64 GiB has 1,024.

With 36,864 tensors, `init` spent 80% of its 12.8 s on writing and parsing the schema as TOML, and every process parsed it again. A compressed schema gives 4.9 s. A submission spent seconds in the check for weights that are passed as a delta, which now samples 1,024 tensors: 2.2-2.7 s instead of 5.5-8.4. The other 4 s of such a task were not profiled.

A lone member of 124 million parameters waited 3.4-4.5 s with two slices in progress, and 2.5-3.0 s with four, in one run each. The second run also had another change to the downloads.
