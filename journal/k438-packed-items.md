# K438: packed records attended to each other

Found by a model testing the weights of updates.

**Symptom.** With `pack_length`, the update of a tiny Qwen3.5, BLOOM or LLaVA differed from that of the separate records by 15 to 230% of its norm.

**Cause.** A packed row marks its items only by `position_ids`, which recurrent layers and ALiBi ignore. In LLaVA, Trainer left the inner model's cache on.

**Fix.** `train_task` turns off the cache in every inner configuration. `packing_check.py` runs the model on a row of two items, changes each in turn, and
refuses it if the first item has over 5% of the effect that the second has on its own output. A list of architectures would miss new ones.

**Cost.** Three forward passes on up to 16 tokens, once per model object.

**Remaining.** A member's own collator is not checked, nor a model that cannot run before its first step, or that is inside another module under FSDP2. No GPU kernel was tested.

**Tests.** `tests/integrations/test_packing_check.py`.
