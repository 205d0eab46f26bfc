# Batched checksums, an eager packing check and packed recipes

All times are CPU time on one thread of a busy machine, from alternating runs in one process. They are not rates of a whole member. Nothing was measured on a GPU.

## Checksums

**Problem.** The two [checksums of a step](k430-rollback-in-connectors.md) launched up to three kernels for each tensor, and a LoRA adapter of an 8B model has 448 tensors. The limit is one read of the parameters.

**Change.** Tensors of one shape, dtype and device are concatenated into batches, and each batch is reduced as a matrix. Every checksum keeps its value, so the checks detect the same writes.
A batch has at most 2 MiB of temporary tensors on a CPU. A tensor too large to share a batch is read in place.

| One pass, median (range) of 5 runs | Calls without views, before | After | ms before | After | With 32 MiB batches |
|---|---|---|---|---|---|
| 448 LoRA tensors, 5 MB | 993 | 72 | 10.1 (8.5-10.6) | 3.4 (3.1-4.6) | 24 calls, 3.2 ms |
| 448, 21 MB | 1,281 | 158 | 15.3 (15.0-18.4) | 7.2 (7.0-7.6) | 26 calls, 7.8 ms |
| 448 of an 8B model at rank 16, F32, 168 MB | 1,345 | 565 | 21.2 (18.6-21.6) | 23.2 (19.4-40.5) | 47 calls, 21.5 ms |
| The same in BF16 | 1,345 | 350 | 23.5 (19.1-25.1) | 19.6 (16.5-20.8) | 37 calls, 19.2 ms |
| 271 tensors of a 135M model, 538 MB | 754 | 559 | 29.9 (26.8-31.8) | 27.1 (23.8-32.3) | 84 calls, 52.5 ms |

On a CPU only small tensors gain: for larger ones the copy costs what the calls did, and batches beyond the cache lose. Limits of 1 and 4 MiB were close to 2 MiB.
An accelerator gets 32 MiB, for 94 instead of 2,690 calls per step with the 8B adapter; that limit is an estimate. The small adapter still needs up to 4,096 int64 products per tensor. Fewer blocks would detect fewer permutations.
One flat buffer was not built: it needs either a whole copy, or parameters that are views of it, which `.to()` and FSDP2 replace.

## The packing check

Its probe rows made a compiled model or layer build a graph that the training never uses. It now runs under `torch.compiler.set_stance("force_eager")`, and builds none.

## Recipes

**Problem.** A recipe padded each micro-batch of four sequences to the longest, so over 40% of the token slots were padding.

**Change.** Each micro-batch is packed by itself, into the row count with the fewest slots whose rows fit `sequence_length`. Its loss and gradient are those of the padded batch, apart from rounding and dropout.
The planner's `pack_length` would fill more slots, but it counts rows, so it would change `optimizer.batch_size`, which the run's recipe fixes in sequences.
Only 14 tested model types are packed, because the packing check accepts some hybrid models ([K673](k673-hybrid-model-passes-packing-check.md)), which a default must not.

| Sequence lengths, at most 1,024 | Filled slots, padded | Packed | Seconds, padded | Packed |
|---|---|---|---|---|
| Paragraphs of *Alice's Adventures in Wonderland* (Project Gutenberg), mean 54 | 52% | 100% | 2.68, 2.76, 2.94 | 1.75, 1.78, 1.87 |
| Log-normal, mean 187 | 56% | 97% | 4.84, 4.71, 4.61 | 3.29, 3.25, 3.13 |
| Log-normal, mean 467 | 59% | 86% | 6.84, 6.91, 7.10 | 4.32, 4.59, 4.79 |

The slots are of 880 to 2,000 sequences. The seconds are of the forward and backward passes of the first 24, 12 and 6 micro-batches, in one layer of SmolLM2-135M's width with LoRA.

**Remaining.** Long sequences would pack better across a step's micro-batches. Attention is computed over a whole row, so a much narrower model gains less.
