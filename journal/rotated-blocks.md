# Two bits per parameter

**Problem.** An update of 168 million parameters was 89 MB as [int4](update-encodings.md), or 36 s at 20 Mbit/s, and the servers' cost follows the bytes. A member also spent
10 CPU-ms per million parameters on `submit(weights=...)`, which made an F32 copy of the whole delta. int4's step comes from a block's largest value, so with fewer bits one
large value would leave the others almost none. After a random rotation, every block's values are close to normal, and one fixed quantizer fits them all.

## The format

[docs/protocol.md](../docs/protocol.md#rotated-blocks) specifies it. Two bits and an F32 scale per 256 values are 0.266 bytes per parameter.

| Choice | Instead of | Why |
|---|---|---|
| Uniform levels | Lloyd-Max levels, whose squared error is 0.1175 instead of 0.1188 at 2 bits | The inverse rotation of integers is exact in F32, in any order. So a matrix product and butterflies give the same bits, which anchors need. |
| Two rounds of signs and Hadamard transform | One, at half the cost | After one round, a block with two nonzero values has the signs of the larger alone, and one bit loses the smaller. |
| 1,021 rows of outer signs, and an offset per tensor | One rotation matrix | The rows of a gradient resemble each other, and would get similar errors. This is an argument; I did not measure it alone. |
| Bit planes | Packed codes | One layout for 1 to 4 bits. A plane is a vector mask, and the store gets the norm from population counts in NumPy, without decoding. |
| Blocks within one tensor | One sequence for the model | A frozen tensor stays exactly zero, and an update stays a safetensors file that slices can read by range. The price is about 70 bytes of header and some Python calls per tensor. |

I expected two rounds to be unbiased for any input. For two nearly equal values in an otherwise empty block, at one bit, the mean over 1,000 seeds is still 6% off, where sampling explains 2.4%.

The error would fill a whole block, so a block with an unchanged value has [a mask](masked-blocks.md).

## A seed per update

The plan was one seed for all updates from an anchor, so that an aggregator could add levels and rotate back once. `experiments/shared_rotation.py` has both. The relative error of the mean, at 2 bits:

| Correlation of the updates | 16 updates: own seeds; one seed | 4,000 updates: own seeds; one seed |
|---|---|---|
| 0.1 | 0.231; 0.230 | 0.018; 0.026 |
| 0.5 | 0.125; 0.151 | 0.008; 0.092 |
| 0.9 | 0.096; 0.195 | 0.006; 0.177 |
| 1 | 0.091; 0.364 | 0.006; 0.364 |

A plain loop adds levels at 0.15-0.16 CPU-ms per million, and a full decoding costs 0.26-0.48. With six LoRA members at one bit I saw no difference in the loss (+0.0017 shared, +0.0021 not), as the first row predicts.
But 0.1 to 0.3 ms is little against a goal of 4, and a shared seed needs a second accumulator per live anchor and ties uploads to downloads. So each update draws its own.

## Quality

Held-out loss of distilgpt2 minus that with exact transfers, as the mean and the worst of three seeds. The limit is a mean of 0.005. Steps between anchors have 2 bits and the least-error scale throughout.

| Upload bits | Version's bits and scale | All weights | LoRA |
|---|---|---|---|
| 2 | 2, least error | | +0.0061; +0.0111 |
| 2 | 3, least error | +0.0010; +0.0023 | +0.0028; +0.0072 |
| 1 | 3, least error | | +0.0047; +0.0111 |
| 2 | 2, unbiased | +0.0002; +0.0008 | +0.0014; +0.0029 |
| **2** | **3, unbiased** | **+0.0002**; +0.0008 | **+0.0003**; +0.0013 |
| 1 | 3, unbiased | +0.0005; +0.0025 | +0.0019; +0.0038 |

I took the least-error scale to be right for a download, since nobody averages downloads. It was the main cause of the added loss. It shrinks the difference by 12% at 2 bits and 4% at 3, along the very direction in
which the loss falls, so every task starts behind. The unbiased scale has more error, all of it orthogonal, and gained more than a third bit did. An anchor's lag does no such harm, because the version's difference makes up for it.

One-bit uploads and two-bit versions also meet the limit. They are not the defaults, because each multiplies LoRA's added loss by about five, the runs are short, and the byte goals are met without them.
A rebased update is quantized twice. The second time has 4 bits, since such an update has a large share and is rare.

A store reports the norm of the decoded update, which is what the model gets. That is 6.5% above the delta's at 2 bits and 25% at one, for all members alike.

## Speed

CPU-ms per million parameters, from `benchmarks/update_codec.py`, in three runs on a shared Zen 5. With more load on the machine, the figures were up to 75% higher.

| Step | int4, before | Now |
|---|---|---|
| Member: subtract, check, encode | 10.0-10.1 | 1.1-1.2 |
| Store: validation and norm | 0.36-0.37 | 0.12 |
| Aggregator: fold | 0.27 | 0.31-0.33 |
| Aggregator: outer step of one version, with copies of its inputs | 2.2-2.3 | 0.9 |

| Change | Its own gain |
|---|---|
| Subtracting and encoding in one kernel, with the block in registers; validating blocks instead of values | Member: 10.0 to 1.3 |
| Prefetching four blocks ahead | Member: 1.3 to 1.15. Encoding from memory alone: 0.85 to 0.63, in one pair of runs. |
| The outer step and saturation in one pass; no copy of the round's sum or of an owned momentum | 2.4 to 0.9 |
| One norm for adjacent tensors | Store, with 36,864 tensors of 1,024 values: 19-28 to 5.5-7.6. Member: 72-101 to 42-47. |
| Testing bits of a broadcast word instead of loading masks, for the sake of AVX2 | None; removed |

Decoding is about 620 vector instructions per block, or 0.17 ms per million at four per cycle and 3.5 GHz. It takes 0.26, and encoding 0.41-0.43. The best runs with AVX2 alone took 0.6 and 1.0, and with SSE2 2.9 and 5.3.
All three give the same bits; Arm is untested. Butterflies of 16-bit integers would need about 350 instructions, and are not built. The two kernels compile in about a second. A client loads Numba at its first use of them, which takes 0.5 s.

Very many small tensors remain slow: about 45 µs per tensor on the member, and 7 µs per fold, nearly all in the interpreter. One kernel call per slice would remove the second.

### The rest of an aggregator's time

The default `model` scenario costs aggregators 3.2 CPU-ms per million parameters, ten times the fold. Two single runs with `--rounds 0 --active-members 16` on four shared cores gave 1.8 at 108 updates per version, and with `--sessions 200` 2.1 at 13. Only the second wrote exact weights for every version.

In 8 s of the second run's warm-up, the event loop's thread used 1.12 s of user and 0.38 s of kernel time, and all worker threads 1.23 s and 0.19 s. So half of the time is outside the arithmetic.
Of 803 py-spy samples, 130 were in the decoding kernel, 66 in the look-ahead, 51 in encrypting and sending, 21 in hashing and 6 in the copy of the received bytes. Another 361 were in the native code of the loop and the executor, and include waits.
The look-ahead's share is unexplained: its kernel alone takes 0.11-0.20 ms per million values.

[Folding in batches](aggregator-and-member-cost.md) followed from this.
