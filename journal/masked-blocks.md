# Weights that must not change

## The problem

The error of a [rotated block](rotated-blocks.md) fills all of its 256 values. With the default encodings and a matrix that was half pruned, all 153,077 pruned weights were nonzero in the downloads and in the export after five tasks.
Frozen weights and padding rows get the same noise. The `int4` and `bf16` of 0.4.0 send a zero as zero.

## Options

Only the last was built.

| Option | Result |
|---|---|
| `init` detects a sparse model. | It cannot see a frozen nonzero weight, and one padding row would change the encodings of a whole dense model. |
| The member sends a tensor with unchanged weights as `int4`. | Twice the bytes, also for embedding rows without a gradient and for BF16 training, in which small steps round to nothing. One update cannot tell those from a frozen weight. Downloads would need a second fix. |
| A refusal that names `int4` | It would refuse that same correct use. |
| A mask beside the blocks | Half as many bytes again, and a second layout for every reader of ranges. |
| Three levels without a rotation, in the same two planes | By arithmetic, a squared error of about 1.2 times the signal at half density. |
| **One of the block's planes becomes the mask.** | The size and layout stay, and the sign of the scale is the flag. The other values have one bit less, but the mask removes its share of their noise: about 0.29 at half density, and up to 0.57 for a single zero, against 0.135. |

Since a mask costs no bytes, nothing has to guess which zeros are intended.

- An upload masks every difference of 0.
- A download masks only weights that are 0 in the anchor and in the model. In dense training many weights round to their anchor's 16 bits, and masking those would take a bit from most steps.
  So a frozen nonzero weight arrives with noise, as an F32 one did in 0.4.0, and its delta is still 0.
- A rebase subtracts two such downloads, and would add their noise. It now skips the weights whose delta is 0.
- A store computes a masked block's norm without the mask, and so without decoding. That is an upper bound, about 1.25 times the delta's norm at 2 bits.
- `rotated1` has no plane to spare. It is not a default, and the operator's guide states the effect.

## Cost

The run above now has no nonzero pruned weight.

Held-out loss of `text,32,32768,128,staggered` minus that with exact transfers, for three seeds. A fixed random mask was applied to every delta of both variants.

| Frozen weights | Difference | Mean |
|---|---|---|
| None | -0.0002, +0.0002, +0.0002 | +0.0001 |
| 2%, the worst case: nearly every block is masked | +0.0001, +0.0005, +0.0005 | +0.0004 |
| 50% | +0.0005, +0.0001, +0.0001 | +0.0002 |

Training with 16-bit weights was not measured. Its error is at most that of `rotated1`, which met the limit of 0.005. The bias for two nearly equal values in an otherwise empty block is now also that of one bit, 6%.

For dense deltas, `benchmarks/update_codec.py` shows no change beyond the noise of a shared machine. These are CPU-ms per million parameters, in three alternating runs of three repetitions:

| | Member | Store | Fold |
|---|---|---|---|
| Before | 1.05-1.65 | 0.08-0.12 | 0.29-0.49 |
| After | 1.03-1.61 | 0.08-0.14 | 0.30-0.42 |
