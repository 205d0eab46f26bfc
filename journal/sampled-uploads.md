# Sampled uploads

**Problem.** With 8 billion parameters and 4,000 members, uploads of 2 bits per value are 19 Gbit/s at the servers, and 14 minutes on a member's link of 20 Mbit/s.
A round averages thousands of updates, so nearly all of those bits only reduce a noise that is already negligible.

An update therefore sends one of every 2 to 32 of its [rotated blocks](rotated-blocks.md), with the scale multiplied by that *divisor*. [docs/protocol.md](../docs/protocol.md#sampled-uploads) has the format.

All losses below are held-out losses minus those with exact transfers, from `benchmarks/aggregation_quality/encodings_quality.py`, with churn and tenfold speeds. The limit is a mean of 0.005.
[The defaults' results](../docs/performance/model-quality.md#large-runs) name the cases. The whole Pythia-14M, and the smaller one with 1,024 members, trained on an H200, with each task as a CUDA graph.
The codecs, the weighting and the fold were always the product's, on the CPU.

## What to sample

The plan was one bit for every 16th *rotated coordinate*. I expected whole blocks to be clearly worse, because their noise points along the delta, where the loss is most curved, instead of in all directions.
`experiments/sampling_units.py` compares them. These figures are of its first draft, for the small transformer with 256 members and a divisor of 16, which is four times the default:

| Unit | Offsets | Bytes per parameter | Two seeds | Mean |
|---|---|---|---|---|
| A rotated coordinate, one bit, a scale per 256 values | Assigned | 0.023 | +0.0034, +0.0034 | +0.0034 |
| A weight, 2 bits | Assigned | 0.017 | +0.0018, +0.0025 | +0.0022 |
| 16 weights, which are a cache line | Assigned | 0.017 | +0.0038, +0.0017 | +0.0028 |
| **A block of 256 weights** | **Assigned** | 0.017 | +0.0022, +0.0059 | +0.0041 |
| The same | Random | 0.017 | +0.0077, +0.0051 | +0.0064 |

Smaller units are better, perhaps by a factor of two. Blocks won on everything else:

| Requirement | Blocks of 2 bits | Rotated coordinates of one bit |
|---|---|---|
| Seeds | Each update keeps its own, since only the blocks that were sent are rotated back. | A seed per update costs a whole inverse rotation. A few shared seeds cost an accumulator each, and their errors [do not average out](rotated-blocks.md#a-seed-per-update). |
| Unchanged weights | The [mask](masked-blocks.md) works as before. | Need a mask of 32 bytes per block, five times the sample. |
| The rate is chosen late | A sample is a subset of the finished encoding. The device encoder and the rebase are unchanged, and the member needs no delta to send more. | Also a subset, but the fallback has only one bit. |
| The fold's memory traffic | Follows the bytes | Every value is read and written, as it is for single weights. |

By arithmetic, blocks of one bit would give the same noise with 27% fewer bytes. They cannot be masked, and the goal of 0.02 bytes is met without them, so they were not built.

Assigned offsets make the part that all updates have in common exact. So the ledger's leader counts the assignments per divisor, in memory. A new leader starts again at 0, which costs a little noise once.
A table shifts the offset from group to group, or an update would have the same columns of every row. That is an argument; I did not measure it alone.

## The rate

A round's noise is the sum of divisor × share², so the ledger keeps divisor × share constant: every block gets at least *U* updates per round. Means of three seeds:

| Case | Version's bits | Unsampled | *U* = 128 | **64** | 32 |
|---|---|---|---|---|---|
| Transformer, 256 members | 3 | | | | +0.0008 |
| | 2 | | | | +0.0009 |
| | **1** | | | +0.0015 | +0.0022 |
| Transformer, 1,024 members | 2 | | | | +0.0019 |
| | **1** | | | +0.0029 | +0.0036 |
| LSTM from scratch, 256 members | 3 | -0.0004 | | | +0.0022 |
| | **1** | +0.0008 | | +0.0018 | |
| Pythia-14M, 256 members | 3 | | | +0.0007 | |
| | **1** | | +0.0012 | +0.0007 | |
| With 8,000 tokens and tasks of two steps | 3 | +0.0014 | | **+0.0051** | |
| | **1** | +0.0019 | | +0.0046 | |
| The same, 1,024 members | 3 | | | +0.0020 | |
| | **1** | | | +0.0021 | |
| LoRA on Pythia-14M, 256 members | 3 | +0.0011 | +0.0028 | **+0.0062** | |
| | 1 | +0.0006 | | | |
| LoRA with 8,000 tokens and tasks of two steps | 3 | +0.0028 | **+0.0076** | **+0.0124** | **+0.0135** |

I began with 32, and doubled it to leave room for the downloads' error. A divisor is at most 32, at which uploads are 2% of the downloads, so 4,000 members have 125 updates per block.
Tasks of two steps on Pythia are chaotic: with 256 members, merely rounding the uploads to BF16 gave +0.0035, -0.0011 and +0.0059. Three seeds cannot place that case on either side of the limit.

**LoRA fails the limit, in one case even with a divisor of 2, and is therefore not sampled by default.** I did not find the cause. One guess is that a block is a large part of one of its matrices, which would favor smaller units.
A large LoRA run may well tolerate a *U* of 512 or more. That needs thousands of members to test, and was not run.

With 2% of the weights frozen, nearly every block is masked and has one bit. The defaults then gave +0.0023, +0.0011 and +0.0015 on the transformer with 256 members.

One of 256 members lowers the loss on its own language by 0.18 on the smaller Pythia, compared with a run in which its deltas are zero. The defaults lost 0.03 of that, and BF16 uploads alone 0.02.
On the whole Pythia-14M they gained 0.04. The transformer does not learn that language at all, so its figures say little.

The divisor comes from the tasks that run now and the sizes of recent updates. A first draft ran the weight rule on a copy of its state, which let any member spend the leader's time in proportion to the number of members.
The running tasks also give the end of a run without a rule of its own: as they finish, the divisor falls to 1, although the shares stay small.

## Refusals without a verdict

Acceptance is final, so the ledger refuses a sample whose real share exceeds its allowance by half, and the member uploads everything. There is no rate in between, since that should be rare.
The refusal is not logged, so a delayed duplicate of the sample's request may still be accepted. The second request therefore names the sample's digest, and gets that verdict.

Nothing in the log, the receipts or the stored state changed. The scales in a sample are already multiplied, so a store's norm is what the model gets, and the ledger divides it by the root of the divisor that the member states.
My first version applied the outlier limits to that quotient, which would have let a member add 5.7 times the documented bound. Now the sample's own norm must be within the limits, and otherwise the whole update is judged.
A member that states a false divisor gains no larger norm.
The limits see only the sample, so one weight of 1e30 outside it passes, although the whole update would be refused (K956). The model does not get that value. Finding it would need the base of every block, which the sample avoids reading.

A store's limit on pending updates had used the unsampled size as a lower bound, which allowed 64 of them at 8 billion parameters. It now uses their real sizes.

## Downloads

A step of 2 bits and a version of one bit are 0.41 bytes per parameter. Every decoder could already read them. With 32 members of the transformer, versions of 3, 2 and 1 bits gave +0.0003, +0.0006 and +0.0012.
A step of one bit with a version of 2 bits gave +0.0011 for the same bytes, but members fetch the step while they train and wait for the version, so the version got the one bit.

Only runs with about 100 tasks or more use it: a version must hold six updates or more, with a mean share of at most 1%. At first the share alone decided. The independent check then found errors of 50 to 64% of the distance from the anchor in a run of five uneven members, in versions that held only a small member's update. LoRA keeps 3 bits: one passed above, but fewer bits raised its loss in [small runs](rotated-blocks.md#quality), and an earlier probe with one bit had reached +0.048.
A tensor with a zero keeps 2 bits, for its mask.

The bit count can change between two versions, and a rebase would take the difference of their errors in a constant tensor for progress. Skipping every unchanged weight would have undone [K447](k447-long-and-pending-updates.md).
So a rebase now skips an unchanged block only if it has moved by less than the anchor's rounding error.

## Cost

CPU-ms per million parameters of the model, from one run of `benchmarks/sample_codec.py` on a fully loaded Zen 5, for slices of 16 million values:

| Divisor | 1 | 4 | 16 | 32 |
|---|---|---|---|---|
| Member: taking the sample | | 0.057 | 0.020 | 0.011 |
| Store: validation and norm | 0.104 | 0.022 | 0.013 | 0.007 |
| Fold of 32 updates per call | 0.35 | 0.096 | 0.046 | 0.028 |
| Fold of one update per call | 0.37 | 0.18 | 0.057 | 0.033 |
| The fold's limit in cycles | 0.17 | 0.043 | 0.011 | 0.005 |

At a divisor of 32 no two updates of a batch share a block, so memory is the limit: 0.25 MB read and written per million parameters, or 0.017 ms at an assumed 15 GB/s per core. With slices of 2 million values, the fold took 0.022 and 0.042.

`bodega bench --scenario model --active-members 16 --rounds 0.2 --duration 10`, with 4,000 sessions and all processes on three cores of a busy machine. These are single runs of one commit, and neither has the end of a round:

| | `rotated2` | `sampled` |
|---|---|---|
| Bytes per parameter up; down | 0.268; 0.657 | 0.010; 0.455 |
| CPU-ms per million parameters: stores; aggregators; gateways | 2.78; 0.87; 0.86 | 1.32; 0.44; 1.05 |
| Their sum with the key service, against a goal of 1.5 | 4.5 | 2.8 |

The download probably exceeds 0.41 because version 0 has 3 bits, and there were only four later versions. A whole round with `--sessions 2100 --parameters 4000000 --active-members 12` had 0.011 up and 0.407 down.
Downloads are now 98% of the members' bytes, so they and the versions are what remains to be made cheaper.

A blocking `submit` [encodes only the sample](member-model-storage.md).
