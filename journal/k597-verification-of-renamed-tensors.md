# K597: an export that renames tensors fails the verification of its own version

Found by a model comparing the documents with the code.

**Symptom.** `attestation verify --model` reports that an export of the attested version "does not have the tensors of model version 0".
It affects `adapter_model.safetensors`, and the export of a run whose tensor names have activation checkpointing prefixes, as `save_initial_model` of release 0.3.0 wrote them.

**Cause.** The signed digest covers the run's tensor names. `write_exported_model` replaces them with PEFT's names, or removes the prefixes, and the file does not record the original ones.

**Fix.** None has been tried. An adapter that is exported under another file name keeps its names and is verified. A prompt encoder's adapter file holds only the encoder's output, so its digest cannot be recomputed.

**Tests.** `test_export_of_the_attested_version_is_verified`, an expected failure for both cases.
