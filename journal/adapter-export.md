# Exporting the model that the members trained

## The problem

Release 0.2.0 exchanged the trainable parameters, and renamed them for PEFT by a table of suffixes. Its tests covered two LoRA configurations.
Comparing logits after a round trip for 28 configurations gave nine failures. Several were silent, because `PeftModel.from_pretrained` ignores
names that it does not know: the download loaded as the base model, while every record was done.

| Wrong assumption | Counterexample |
|---|---|
| An adapter is the trainable tensors | A frozen `lora_A` is random, and in no checkpoint |
| A saved name differs only in its suffix | `add_adapter` and `inject_adapter_in_model` lack the prefix `base_model.model.` |
| A tensor has one name | Tied `modules_to_save` are saved under both |
| A saved tensor shares its memory with a parameter | Prompt learning saves the prompt encoder's output |
| A module without parameters has no state | `BatchNorm(affine=False)` |
| Every frozen tensor matters | PEFT keeps an unused, random copy of a new head, so the fingerprint refused the operator's own script |

## Options

| Option | For | Against |
|---|---|---|
| More naming rules | Small | PEFT 0.22 has 14 implementations of `_get_adapter_state_dict`, and a new one would fail silently again |
| Call `save_pretrained` at export | Exact by construction | The operator and every downloader need PyTorch, the base model and the script that builds it |
| Exchange tensors under PEFT's names | Export is a copy | `load_state_dict(strict=False)` of a plain download would silently load nothing; P-tuning's encoder has no saved name |
| **Observe `save_pretrained` once, in `save_initial_model`** | No rule of PEFT's is repeated, export needs no PyTorch, and what cannot work is refused before the run | Two saves of the adapter, and a layout in the manifest |

The first save finds the candidates: the trainable tensors, and those equal to a saved one. For the second, each candidate holds a distinct random value, so a
saved tensor's hash names its source. Addresses would not do, since PEFT clones and moves tensors, and neither would the real values, since every `lora_B` is zero.
A trainable tensor that is not saved, or a saved one without a source, is refused. The one exception is the prompt encoder, which export runs with
PEFT's own class; `save_initial_model` compares that result with the saved one.

All 28 configurations now pass, and so do the 39 of `tests/integrations/test_adapter_matrix.py`. There the operator, the member and the reader each build
their model without a common seed, which is what exposes a missing random tensor.

One thing cannot be observed this way: an initialization that changes the base weights. Those that PEFT cannot repeat on load are refused by name.

## Buffers

Nothing tells a statistic from a constant before training. So all numeric buffers are exchanged, and `frozen_buffers` is the way out: a forgotten option then
costs bandwidth, not correctness. A frozen buffer of up to 256 KiB is hashed again at each submission, so a wrong promise stops the first task.
Members take the set of tensors from the run's model, so runs of 0.2.0 continue unchanged.

## Accelerate's accumulation

`Accelerator.accumulate` counts batches across tasks. After a task with an odd number of batches it stepped after the first batch of each pair, and the
second one's gradient was cleared: 96 of 400 records were done without any effect. Marking only the first batch would be correct, but would silently waste half of the
computation. Accelerate resets its count at the end of a data loader, so each iteration of `iter_steps` now presents itself as one. That uses two private methods,
which `make test-latest` exercises with each new release.

The general guard counts backward passes per parameter. Fewer passes than batches is no error, since one pass may cover a sum of losses. It becomes one when a
gradient is also cleared between two passes, or computed after the step. A loop that never computes a batch's gradient at all remains undetectable.
