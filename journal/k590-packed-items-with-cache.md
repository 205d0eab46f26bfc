# K590: packed records attended to each other without `use_cache=False`

**Found by** a model that compared the documents with the code.

**Symptom.** In `train_model`, `iter_steps` and `fit_task`, the logits of a row's second record depended on the first, unless the member's code passed `use_cache=False`.

**Cause.** Only `train_task` turned off the cache. The packing check of [K438](k438-packed-items.md) passed, because it sets that argument itself.
The new test also showed that `fit_task` never ran that check: its `StepLoader` exists before the model is loaded.

**Fix.** `StepLoader.prepare_packing` turns off the cache and runs the check. `fit_task` calls it after the load.

**Cost.** The model's configuration keeps `use_cache=False`, as after `train_task`. Code that passes `use_cache=True` still mixes the records.

**Test.** `test_packed_records_are_separate_without_the_argument_use_cache_or_refused` in `tests/integrations/test_packing_check.py`.
