# Downloads as differences

## The problem

Every task downloaded a BF16 copy of the model: 2.05 bytes per parameter in `bodega bench --scenario model`, against a goal of 0.7. Every version wrote that copy to two stores.
Most of those bytes repeat what the member downloaded for its previous task.

A similar scheme, QAFeL, keeps a hidden state on server and clients and sends quantized differences from it. It has US patent application 20240354589. Nobody has compared that application's claims with this design.

## The design

Servers and members hold the same *anchor*. The version that ends a round advances it by a 2-bit *step*, and every version is a 3-bit *difference* from its anchor. [The protocol](../docs/protocol.md#downloads-as-differences) has the format,
and [rotated blocks](rotated-blocks.md) the experiments that chose the bit counts. A member one round behind downloads 0.657 bytes per parameter, measured on its sockets with 4,000 sessions. Two short runs with 200 gave 0.669 and 0.711; that excess was not traced.

The alternatives below were compared by arithmetic, and not built.

| Choice | Alternative | Reason |
|---|---|---|
| Anchors, and a difference per version | A chain through all versions | At 16 versions per task, a member would download 16 steps, or 4.3 bytes per parameter. |
| A 16-bit anchor | An F32 one | It halves a new member's download, the member's file, the hashing and the write per round. The difference covers the rounding error, and gives F32 weights the varied low bits that BF16 autocast needs. |
| The version lists its anchor and steps | A ledger command for anchors | One compare-and-swap publishes both, so no crash falls between them. Collection, repair, audit, node removal and backup already keep what the newest version lists. The history omits the list. |
| A slice of an anchor is identified by its digest | By run and version number | A torn write, a corrupt file, a restored run and the next run are one case, with no metadata and no fsync. Slices advance separately, so an interrupted download resumes at a later version. |
| Four steps | Seven, about the size of a whole anchor | 1.06 instead of 1.86 bytes of disk per parameter. A slow member fetches steps while it trains, and stops once they have cost as much as a whole anchor. |
| No block spans two tensors | Blocks over the whole slice | LoRA's zero matrices and constant tensors would get their neighbors' noise. |
| A step aims at the weights rounded to 16 bits, and all versions share a seed | The exact weights; a seed each | A constant tensor then decodes to the same bits in every version. A rebase subtracts two downloads, and would otherwise add noise to it. |

Anchors can be recomputed, so their loss blocks nothing: a client downloads exact weights, and the aggregator starts a new chain.

## Cost

CPU-ms per million parameters, for one F32 slice on a shared machine. Ranges are two runs.

| | Tensors of 2²⁰ values | Of 512, a segment each | Of 512, joined |
|---|---|---|---|
| Encode a step | 0.88-1.05 | 56 | 2.4 |
| Encode a difference | 0.68-0.83 | 35 | 2.2 |
| Apply a step | 0.51-0.61 | 23 | 0.53 |
| Hash the anchor | 0.28 | 0.30 | 0.28 |
| Decode a difference | 0.46-0.55 | 31 | 0.49 |

- ml_dtypes rounds to BF16 in 1.5 ms and widens in 0.67, more than the rotation takes. With a Numba loop, creating an anchor takes 0.1.
- Only tensors whose sizes are multiples of 256 are joined. Many small tensors of other sizes still cost the middle column.
- NumPy converts to F16 in 4.0 ms and back in 2.4, so an F16 model costs several times as much. No kernel was written for it.
- Writing the decoded model to a new file takes 1.0 ms, and overwriting one 0.15-0.18. The file is not reused, because a trainer may still have arrays that map it. The anchor's file is.

The F16 kernel and the reuse of the model's file [came later](aggregator-and-member-cost.md#members).

A member alone waits for a step, a whole anchor and a difference after each update. Uploading the three concurrently, and decoding three slices at a time, shortened its median `load_model` at 62 million parameters on four busy cores
from 1.59, 1.54 and 1.68 s to 1.44, 1.24 and 1.14 s, in alternating runs. The two changes were not timed apart.
At 124 million it still waits 1.9 to 2.5 s, plus 0.3 s for its submission, against a goal of 2 s. The aggregator takes 1.6 to 2.1 s, and the download 0.5 to 0.7 s, or 7 CPU-ms per million parameters, of which 3 are in the kernel.

## Idle time

With a tenth of the target's parameters and task duration, the trainers were idle for 3.0% of the time, in one run with 46 updates. That is 1.89 s per task, of which the upload needs 1.80. They downloaded 0.56 bytes per parameter.

    bodega bench --scenario model --parameters 16800000 --sessions 16 --active-members 16 --task-seconds 60 --link 20 100 --duration 120

## What was wrong at first

- **The scaled run hides a defect.** A prefetched model expired about 3 s after the expected end of training. An upload of 1.8 s ends before that, but the target's 18 s do not, so each task would have downloaded twice and waited for the second download.
  A simulated upload of 18 s showed it. A prefetch now stays valid during a submission, unless that submission was blocked.
- **I assumed that a slow download keeps its blobs,** as that of a BF16 copy does. Stores track reads per kind and version, and a download now has up to six of those. At 1 Mbit/s an anchor slice takes 34 s,
  in which the unread difference is deleted. The client now reads one byte of each every 6 s.
- **A rebase across the enabling of the feature changed constant tensors,** by up to 1.6e-4 at a root mean square of 0.02, because it subtracted downloads of two encodings. Such an update is no longer rebased, as in 0.4.0.

## Blocks with two scales

I assumed that the 256 values of a block have one scale. In a trainable attention bias with an additive mask of -10⁹, the mask's BF16 rounding error was most of each block's difference, and the rotation
spread its quantization error over weights of 0.02. A weight decay of the mask does the same to a step and to an upload.

| Option | Result |
|---|---|
| Round the large values to BF16 first | Costs no bytes, but fails once such a value changes |
| A list of exact values per block | A new format for every decoder, the aggregator and the device encoder |
| **Exact segments for those blocks** | The format has them already |

A block is *wide* if more of its nonzero values are below 1/64 of its maximum than between 1/64 and 1/8, and its RMS difference exceeds about 4 times that of those small values plus 1/32 of their RMS.
The first condition needs no typical magnitude, so it also finds one weight among 255 masked ones. Values within a factor of 64 still share their error, and so does a block whose magnitudes are spread evenly.
The error also remains proportional to the model's progress since the anchor, so a fast-moving model's exceeds that of BF16.

| | Blocks | Wide at the checkpoint | Wide after noise of 0.001 | Search, CPU-ms per million (one run) |
|---|---|---|---|---|
| distilgpt2 | 344,307 | 2,799 | 0 | 0.38 |
| SmolLM2-135M | 525,312 | 0 | 0 | 0.27 |

An update has no segments, and a device encodes it before the host sees the delta. So a member decides from the task's weights: a tensor is uploaded exactly if a block with two scales has a magnitude of at least 64.
Neither model has such a tensor, and the search costs 0.13 to 0.22 ms per million. A delta that is large in one ordinary weight still spreads its error, which is unbiased and bounded by the delta's norm.
