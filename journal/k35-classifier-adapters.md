# K35: Classifiers' adapters loaded without an error and predicted wrongly

A model following other testers' leads found three ways.

| Trigger | Cause | Fix |
|---|---|---|
| BERT's pooler is not in the base checkpoint | The frozen random tensor was only hashed. | `save_initial_model` asks Transformers which keys the checkpoint lacks, and refuses a frozen one. PEFT's file has no place for it. |
| `add_adapter` or `inject_adapter_in_model` with a classification task | Only a `PeftModel` adds the head to `modules_to_save`. | The head becomes part of the run and of the exported adapter. |
| `adapter_model.safetensors` is a symbolic link | The link was resolved before its name chose the format. | The adapter replaces a link to another name. A link of another name to an adapter is refused. |

A run that 0.3.0 or an earlier release started has only hashes of these tensors, so no export can contain them. Its adapter export is now refused if the head is frozen, or if the base checkpoint
lacks a matrix that the adapter lacks too (`client/classifier_check.py`). The error gives the remedy: a plain file, loaded into a model that is built with the members' seed.

**Tests.** `tests/integrations/test_exports.py`.

**Cost.** The updates of such a run carry the head. Exporting an earlier release's classifier with a frozen pooler needs Transformers and the base checkpoint.
