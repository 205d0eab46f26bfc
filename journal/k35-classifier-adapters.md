# K35: Classifiers' adapters loaded without an error and predicted wrongly

A model following other testers' leads found three ways.

| Trigger | Cause | Fix |
|---|---|---|
| BERT's pooler is not in the base checkpoint | The frozen random tensor was only hashed. | `save_initial_model` asks Transformers which keys the checkpoint lacks, and refuses a frozen one. PEFT's file has no place for it. |
| `add_adapter` or `inject_adapter_in_model` with a classification task | Only a `PeftModel` adds the head to `modules_to_save`. | The head becomes part of the run and of the exported adapter. |
| `adapter_model.safetensors` is a symbolic link | The link was resolved before its name chose the format. | The adapter replaces a link to another name. A link of another name to an adapter is refused. |

**Tests.** `tests/integrations/test_exports.py`.

**Cost.** The updates of such a run carry the head. A run that 0.3.0 started still lacks these tensors, so its readers need the operator's seed.
