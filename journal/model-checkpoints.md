# Exact weights only at checkpoints

The first design was **built, measured and removed**, and is in `experiments/model_checkpoints.patch`. [The second](#the-second-design) is in the product.

**Problem.** With 16 members a version holds two updates of 0.27 bytes per parameter. It wrote 12 bytes of weights, round sum and momentum to two stores, although tasks read only its difference of 0.4 bytes.

| Option | Bytes per parameter and update, one copy, computed | Verdict |
|---|---|---|
| **Every version is exact** | 6.2 | Chosen in the end: what is published is durable and exportable. |
| Write the momentum only when a round ends | 4.3 | The weights and the round sum change with every update. |
| A quarter as many versions | 1.6 | Adds 0.008 or more to the loss. |
| Exact weights every 64 updates | 0.4 | Chosen first, because the updates are durable anyway. |

In the patch, a version between checkpoints repeats the checkpoint's `slices`, so repair, audit and node removal keep those blobs with no new code. Whatever asked which updates the stores must keep now asks `exact_update_number`.
A wait for an update outside a task's start requests exact weights, so exports and backups needed no new request. Such a checkpoint may have no new update.

An aggregator continues from its cached slice, or else folds all updates since the checkpoint again. The two differ by F32 rounding. We first meant to replay the version boundaries to get equal bits,
but nothing needs them: slices are independent, and only the published digest counts. Slices stay with one aggregator between checkpoints, because a stolen slice costs a whole replay.
A model that exceeds the caches is replayed for every version, so it gets a checkpoint every 6 updates, near the minimum of replay plus write by arithmetic.

**What failed.** We assumed that durable updates are as good as durable weights. Three procedures showed otherwise, with default settings:

- Exporting the last version before a bad update lost up to 63 good updates, which is days for a few members with long tasks. With a bad update 21, only version 0 was left.
- After the aggregator died, `status` counted all 15 updates as aggregated, `model export` failed, and `--allow-incomplete` wrote the initial model.
- `model skip-lost-updates` removed ten updates that published versions already contained.

A timer, a metric for overdue checkpoints and a checkpoint before each repair would each narrow one case. All three have one cause, that "published" no longer meant "stored", so we removed that.

**What checkpoints gained.**

| | Checkpoints | Every version exact |
|---|---|---|
| 4,000 sessions: server CPU-ms per million parameters | 11.8 | 11.8 |
| 16 members, 20 million parameters, saturated: the same | 11.0 | 17.1 |
| Of that, the stores | 6.9 | 11.8 |
| There: updates per version; idle seconds per task | 7.9; 1.1 | 14.6; 2.2 |
| Lone member, 124 million parameters: seconds between tasks | 2.2-2.9 | 3.2-3.6 |

The first row is from three alternating runs on a quiet machine. The others are one run each on four shared cores, with `--duration 15` for the 16 members. Their second column also has the smaller slice cache, 256 MiB instead of up to 896; the lone member had the larger one in both.
So the gain is real for a few members with tasks of seconds, and nothing at the target. With tasks of minutes, one second per task does not justify the losses above.

## Memory and many tensors

`init`, the first version and an export with metadata each made passes over a mapped file, which left all of it resident. `BufferList.iter_parts` now unmaps behind itself. Slices stop growing at 64 MiB, so a model of 64 GiB has 1,024.

With 36,864 tensors, `init` spent 80% of its 12.8 s on writing and parsing the schema as TOML, and every process parsed it again. A compressed schema gives 4.9 s. A submission spent seconds in the check for weights that are passed as a delta, which now samples 1,024 tensors: 2.2-2.7 s instead of 5.5-8.4. The other 4 s of such a task were not profiled.

With checkpoints, a lone member of 124 million parameters waited 3.4-4.5 s with two slices in progress, and 2.5-3.0 s with four, in one run each. The second run also had another change to the downloads.

## On an idle machine

With 32 cores, the default scenario took 11.6-12.7 CPU-ms before checkpoints and 11.7-12.1 with them, in three alternating runs that counted no third copies.
After their removal, and with third copies counted, it takes 13.8-14.0, and downloads have grown from 0.68-0.69 to 0.72-0.74 B per parameter. That growth had [a cause in the benchmark](aggregator-and-member-cost.md#the-whole-cycle). [Round states](round-state.md) later made versions smaller.

## The second design

With sampled uploads, the copies of versions are 10 to 13 bytes between servers per uploaded byte, from 16 to 1,024 sessions. [Folds are now reproducible](slice-owners.md#the-arithmetic-stays), so checkpoints can return under one invariant: **every published version that is retained can be reproduced, bit for bit, from durable copies alone.**

- A *logged* version publishes the digests of its weights, and stores only its anchor, step and difference. Attestations therefore name the same digests as before.
- A *checkpoint* is an ordinary stored version, so no blob has a new format. One follows after 15 logged versions, once the log's updates have as many bytes as a version, if an owner cannot keep its slices, and on demand.
- The newest version lists its *segments*: a checkpoint and the cuts after it. Their blobs are among its own, and the stores keep the updates after the oldest checkpoint. Repair, audit and node removal need only that number.
- An aggregator without a slice replays the segment, cut by cut, and compares the result with the published digest. The operator's export runs the same code.

| Event | Handling | Test in `tests/simulation/test_checkpoints.py` |
|---|---|---|
| The version before a bad update is needed (the first failure) | The operator replays any version of the log from the stores, also after the run. | `the_version_before_any_recent_update` |
| Every aggregator is dead (the second) | The same replay needs none. A member's download fails and says how old the checkpoint is. | `without_an_aggregator` |
| An update of the log is lost (the third) | It cannot be skipped. The store whose repair fails asks for a checkpoint, which the owners write from memory. The segment leaves the log once every store has confirmed the loss. | `a_lost_update`, `an_unreachable_update` |
| An owner dies | Its successor replays. | `the_successor_of_a_killed_owner` |
| An export, exact download, attestation or backup | It makes a checkpoint due, which may have no new update. A backup has no log. | `an_exact_download`, `a_cut` |
| An update is skipped while a version is computed | The ledger refuses a logged version whose range has a skipped update, because a replay would omit what an owner may have added. | `skipped_during_its_fold` |
| A replay gives other bits | Nothing is exported or published. The arithmetic is now part of the cluster version, and the audit replays one slice per segment. | `a_replay_with_other_bits` |
| A checkpoint is late, or a disk is short | The aggregator that decides on a version also writes it, so no checkpoint can be late. A short disk drops the log, and versions are stored as before. | `lacks_space` |

After each step that publishes a version or deletes a blob, the simulator checks that every input of every segment is on a store whose disk no fault can take. At the end it replays each segment.

### Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How does a logged version get stored on demand? | A command that adds blobs to it, or a new version without updates | The new version. Stores delete what a published version does not name, the history's rows are immutable, and both stay true. |
| Staggered checkpoints | By slice, or whole versions | Whole versions. A staggered one is no stored version, so backups, exact downloads and the retained list would all need a replay. The price is that every sixteenth version is as slow as before. |
| Which segments stay? | The last two, or those with one of the last 16 versions | The second, up to three. Our own test of the first failure broke the first: the checkpoint at the end of a run closed a segment of one version, and evicted the full one before it. |
| What triggers a checkpoint after a fault? | Any restart of a store or election, as in the prototype, or a failed repair | The failed repair. One lost copy is repaired like that of a version. |
| When does a segment leave after a loss? | When a read finds no copy, or when all stores confirm it | The second. With the first, 10 reports in 104 seeds asked for that although a copy existed, or the blob had just left the log. A file with a read error first counted as absent, so 15 s of `EIO` on the three copies of one update deleted six retained versions. It now confirms nothing until its copies are indexed again; a first fix without that condition lost the same versions at the end of the error. |
| When are the last updates deleted? | When the run is idle, or by the operator | By the operator. An idle run is exactly when one looks for the version before a bad update. |
| Members of 0.6.0 | | They would fetch the weights of a logged version, so it is a feature. It is the default only where they are refused anyway. |

A logged version keeps naming the round state of its checkpoint while that is valid, so the next checkpoint of the same round writes 4 bytes per parameter, and not 12.
The cache identified a slice by the digests of its weights and state. A logged version has no digest of its state, and two attempts with different cuts can have equal weights but other remainders, so the cut is now part of the key.

### Results

The change alone (9b9923e6 against its parent), in three alternating runs on an otherwise idle 32-core machine with one disk:

| | Stored versions | Checkpoints | Goal |
|---|---|---|---|
| A member alone, 168 million parameters: wait between tasks, median and range of 18 | 3.1 s (2.4-5.6) | 2.0 s (1.7-2.8) | 1.5 s |
| There: seconds for six versions; of the stores' CPU, with the start and an export | 12.0-15.8; 69-81 | 6.6-7.5; 50-56 | |
| There: the export, which now waits for a checkpoint | 2.4-3.0 s | 3.7-4.4 s | |
| 16 members, 20 million parameters: server CPU-ms per million parameters | 14.8-18.4 | 14.5-15.8 | 8 |
| There: copies of versions; of updates, in bytes per uploaded byte | 6.8-8.0; 0.9-1.2 | 3.6-4.1; 2.1-2.2 | |
| There: idle seconds per task; updates per version | 0.52-0.76; 8.6-9.2 | 0.42-0.49; 7.1-8.4 | |

None of the lone member's six tasks met a checkpoint; every sixteenth does, and takes as long as before.
We expected 8 CPU-ms with 16 members, and gained nothing measurable, as with the prototype (12.1 before and after, on three busy cores). Updates now live long enough to get their third copy, which takes back a third of the saved bytes.
Versions come more often, and every round still stores an anchor of 2 bytes per parameter. A member alone ends a round with each update, so anchors are three quarters of what it still writes.
[Most anchors are now logged too](#logged-anchors).

**Bits.** Six members trained a model of F32, BF16, F16 and integer tensors on real processes, while four aggregators were killed and four stores were wiped, one at a time. Of 257 versions, 237 were logged.
All 44 retained ones were exported with their published digests. A replay of 15 versions gave the same bits with the kernels compiled for AVX-512, AVX2 and generic x86; ARM was not tried. `tests/aggregation/test_frozen_arithmetic.py` pins them.
In 80 seeds of random faults and 24 with restores, the invariant held at every step, and 228 segments were replayed.

**On nine servers in three sites,** with 168 million parameters and 4,000 sessions, one run each, which also differed in other changes: a version took 1.4 s instead of 4.6, and its copies 1.3 MB/s instead of 42.
But the servers' CPU time rose from 42.5 to 47 s per million records while no slice moved, to 51 with some moves, and to 58-69 under faults. Hosts with stolen CPU time made owners move often, and each move replayed up to 1,750 updates.
We had bounded a segment by its bytes, but a sampled update has 13 KB per slice, and costs a request and a 64 KiB block all the same. By our estimate, 250 such ranges cost twice as much as storing the slice, so with a twentieth of the slices moving per version, a segment should have four versions.
It now has at most 1,024 updates per 8 MiB of a slice. That run also preceded the cheaper repair pass below, and [rarer early folds](slice-owners.md#how-often-to-fold-early).
With all three, and other changes, a later run took 38.1 CPU-s, and a median fold 1.1 s. Loading was still 17% of the slices' time, probably because the slices of one slow host moved back and forth.

**Not measured:** this change alone in the default scenario, and at a billion parameters. All of those runs exceeded their timeouts of 65 and 100 s, with and without checkpoints.

**A wrong guess.** At first any refused upload dropped the log, since a refusal had always meant that a version would free something. But logged updates count against no quota, and one member could so have deleted the versions before its own bad update. Now only a lack of disk space does.

**The stores' own work grows with the log,** from about 250 updates to several thousand at 4,000 members. Repair had built the location of every needed update in every pass, which took 3% of a store's time before the log. It now remembers those that belong elsewhere.

## Logged anchors

**Problem.** An anchor has 2 bytes per parameter, and was stored at each round's end. That is nothing beside the 40 bytes of 4,000 sampled updates, but it was three quarters of what the versions of a member alone wrote.

An anchor follows from an earlier one and the steps, of which four are kept anyway. So a logged version publishes only its anchor's digests, and names the last stored anchor as its `base`, until four steps have followed that.
Members that hold an anchor notice nothing. One that joins downloads 0.27 bytes per parameter more for each step, so only rounds of at most 48 updates do this. An aggregator that loads a slice verifies the result against the digest.
A member does not: all inputs are verified, and a CPU that rounded differently would otherwise have no way to get an anchor.

A member alone with 168 million parameters, in three alternating runs of six tasks on an otherwise idle 32-core machine. The first pair of runs had a disturbed host.

| | Before | Logged anchors, and eight slices in progress instead of four |
|---|---|---|
| Median wait between tasks, by run | 2.4, 1.9, 1.8 s | 1.9, 1.8, 1.7 s |
| Wait for a version that stores its anchor; that logs it, in the last two runs | 1.5-1.6 s | 1.6 s; 1.2-1.4 s |
| The stores' CPU time, with the start and an export | 72, 61, 58 s | 56, 52, 49 s |
| The aggregators' | 85, 62, 58 s | 70, 65, 63 s |

The second row separates the two changes. We expected eight slices to halve a version's time, but each stage took twice as long instead, so that change is only `experiments/more_slice_slots.patch`. The anchors alone were not timed again.
**The goal of 1.5 s is missed.** Of 1.7 s, the submission takes 0.4, the version about 0.9, and the download 0.4. The version's three codec passes (step, its application, difference) already keep the cores busy. Only a rule that omits the step of a short round would remove two of them.

**Left as it is.**

- LoRA and `rotated2` runs store every version unless the operator enables `logged-versions`, because members of 0.6.0 may join them. With 4,000 members, their unsampled updates have 15 times the bytes of a version within a round, so a segment would end at once.
- A finished run keeps at most three segments' updates, or 88 bytes per F32 parameter, until `model forget --include-log`. They are what reproduces the version before a bad update.
- A fold reads one range per update and slice. It has 140 KB at 8 billion parameters (calculated), and 13 KB at 168 million.

## Longer segments

With 16 members and 20 million parameters, copies of versions were still 3 bytes per uploaded byte, and half of them were checkpoints: a segment's updates reached a checkpoint's size after nine versions.
That limit assumed frequent replays, and disks that held the log twice. [Moves are now rarer](slice-owners.md#the-price-of-a-move), and [the stores bound the log themselves](disk-reserve.md#undersized-disks), so it is doubled. The longest replay reads half as much again.

| Two alternating runs of 20 s, on three cores of a busy machine | Once a checkpoint's size | Twice |
|---|---|---|
| Server CPU-ms per million parameters | 9.2, 9.3 | 8.5, 8.6 |
| Stores; aggregators | 4.7-4.8; 2.6-2.8 | 4.3-4.4; 2.4-2.5 |
| Copies of versions, per uploaded byte | 2.9, 3.0 | 2.0, 2.2 |

Two earlier runs of the first column took 8.4 and 8.5, so the machine's load moves the total as much as this change does. The bytes are the reliable figure.

**The goal of 8 is missed.** The stores write three copies of each unsampled update, and as many bytes again for versions. The aggregator's profile is flat: 37% arithmetic kernels, 24% Linux, 19% Python, 6% hashing and 4% encryption.
So its arithmetic alone is 0.9 of its 2.5 CPU-ms. Only fewer versions would lower that, and they [cost quality](version-cadence.md).
