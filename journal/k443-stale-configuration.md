# K443: an export kept another model's configuration

Found by a model testing model files, and by one testing recipes.

**Symptom.** An export into an earlier run's directory loaded with too few layers, or with the earlier adapter.

**Cause.** Only `model_type` was compared, and only for a directory as the output.

**Fix.** An output directory is refused if it has an `adapter_config.json`, or a `config.json` in which a setting of the run has another value. That includes an output named `model.safetensors`. Keys that only one file has are not compared, because versions of Transformers write different ones.

**K522.** A model testing the operator's commands found three more cases. An adapter was written beside another model's `config.json`, which Transformers then takes
as its base. Transformers 4 and 5 name the RoPE settings differently, so they were not compared. And a `dtype` of BF16 rounded F32 weights. All three are refused.
Overwriting the file was rejected, because it may have a user's settings.

**Cost.** A user who has edited a setting in `config.json` must remove the file or choose another directory.

**Tests.** `test_export_refuses_the_files_of_another_model` and the two after it in `tests/integrations/test_transformers_checkpoint.py`.
