# K191: Two adapters that cannot be loaded again were accepted

A model testing the members' side suspected two faults in `save_initial_model`. Each was compared with a round trip through PEFT alone.

| Adapter | Finding | Fix |
|---|---|---|
| LoRA on only the input embedding of a resized, untied model, with or without `ensure_weight_tying`, is refused | The refusal is right: PEFT does not save the head's random rows, and its own round trip changes the logits. | None |
| LoRA on only the head of such a model | It was accepted, although the export lacks the input embedding's random rows. Resizing keeps the flag by which Transformers marks a loaded tensor. | The flag is ignored in a resized model. |
| IA3 with only attention targets | PEFT adds its default `feedforward_modules` after validating them, and then cannot load its own file. | The saved configuration is loaded once, and a failure is refused. `feedforward_modules=[]` works. |

**Tests.** `test_resized_embedding_that_peft_does_not_save_is_refused` and `test_adapter_that_cannot_be_loaded_again_is_refused`.

**Cost.** `save_initial_model` reads the base model's configuration once more.
