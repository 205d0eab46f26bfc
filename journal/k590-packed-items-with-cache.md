# K590: packed records attended to each other without `use_cache=False`

**Found by** a model that compared the documents with the code.

**Symptom.** In `train_model`, `iter_steps` and `fit_task`, the logits of a row's second record depended on the first, unless the member's code passed `use_cache=False`.

**Cause.** Only `train_task` turned off the cache. The packing check of [K438](k438-packed-items.md) passed, because it sets that argument itself.
The new test also showed that `fit_task` never ran that check: its `StepLoader` exists before the model is loaded.

**Fix.** `StepLoader.prepare_packing` turns off the cache and runs the check. `fit_task` calls it after the load.

**Regression.** The first fix left `use_cache=False` in the configuration. A model testing the connectors found that later decoding with `past_key_values` silently lost its context.
`iter_scaled_passes` now disables the cache, and restores the values when it ends, also after an error (`test_use_cache_is_restored_after_an_error`). In `train_task`, Trainer's own setting remains.

**Cost.** Code that decodes inside the loop must pass `use_cache=True`. Training code that passes `use_cache=True` still mixes the records.
The check probes the bare model, so `fit_task` now refuses a module that builds its own mask for such a model. The error advises a custom `collate_fn`, which is not checked.

**Test.** `test_packed_records_are_separate_without_the_argument_use_cache_or_refused` in `tests/integrations/test_packing_check.py`.
