# K597: an export that renames tensors fails the verification of its own version

Found by a model comparing the documents with the code.

**Symptom.** `attestation verify --model` reports that an export of the attested version "does not have the tensors of model version 0".
It affects `adapter_model.safetensors`, and the export of a run whose tensor names have activation checkpointing prefixes, as `save_initial_model` of release 0.3.0 wrote them.

**Cause.** The signed digest covers the run's tensor names. `write_exported_model` replaces them with PEFT's names, or removes the prefixes, and the file does not record the original ones.

**Partial fix.** If every tensor of the file is a `lora_A` or `lora_B` weight or bias, the verifier also tries the names with the adapter name `default` restored. That needs no new format, so it covers earlier exports.
It restores all names or none: otherwise a file could hide a tensor behind a colliding name, or have names that PEFT ignores.

**What remains.** Other adapters (a trained head, DoRA, embeddings, another adapter name) and checkpointing prefixes. Their original names do not follow from the file: any module may have been wrapped.
The export would have to record them, and the verifier would have to restrict that unsigned mapping, or a file with swapped tensors would pass. That was not tried.
A prompt encoder's adapter file holds only the encoder's output, so its digest cannot be recomputed. An adapter that is exported under another file name keeps its names and is verified.

**Tests.** `test_export_of_the_attested_version_is_verified`, an expected failure for the prefixes, and `test_an_altered_adapter_is_not_verified`.
