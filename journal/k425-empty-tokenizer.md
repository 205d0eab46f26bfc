# K425: a recipe pinned an empty tokenizer

Found by a model testing recipes.

**Symptom.** With a repository whose vocabulary is in `vocab.txt` or `spiece.model`, or a `--base-model` directory without tokenizer files, every record was done as unknown tokens, or declined, with exit code 0.

**Cause.** The download omitted those files. Transformers then builds a tokenizer from the special tokens alone, and nothing checked it.

**Fix.** The download includes the WordPiece and SentencePiece files. `check_vocabulary` refuses a tokenizer that cannot encode any ordinary token of its own, in `init` and in every member. A record is invalid if less than half of the letters and digits of a text survive encoding and decoding. The probe comes from the vocabulary, because a fixed English sentence would refuse a correct tokenizer for another language.

**Cost.** Each text is tokenized once more and decoded; the time was not measured. Records that an affected run has done stay done, so it needs a new run.

**Tests.** `tests/integrations/test_recipe_text.py`: the three tests with `vocabulary` in their names.
