# K432: a recipe accepted an encoder or BART

Found by a model testing model weights.

**Symptom.** The model learned to copy its input, while `evaluate` reported a loss near 0.

**Cause.** `AutoModelForCausalLM` loads encoders, whose logits see later tokens, and decoders whose loss does not shift the labels.

**Fix.** `check_next_token_prediction` requires that later tokens do not change earlier logits, and that the first label does not change the loss. `init` and members run it. distilgpt2, SmolLM2 and tiny random models of ten other architectures pass in float32 and bfloat16. No large mixture of experts was tried.

**Cost.** Three forward passes of 8 tokens on the CPU at each start.

**Tests.** `test_a_model_that_does_not_predict_the_next_token_is_refused` in `tests/integrations/test_recipe_text.py`.
