# K432: a recipe accepted an encoder or BART

Found by a model testing model weights.

**Symptom.** The model learned to copy its input, while `evaluate` reported a loss near 0.

**Cause.** `AutoModelForCausalLM` loads encoders, whose logits see later tokens, and decoders whose loss does not shift the labels.

**Fix.** `check_next_token_prediction` requires that the gradient of earlier logits with respect to later embeddings is zero, and that the first label alone gives the same loss as no label. `init` and members run it. SmolLM2 and small random models of 125 architectures pass in float32 and bfloat16. No large mixture of experts was tried.

**Failed attempt.** Comparing two forward passes needed a tolerance for rounding, under which small models of 16 encoder and BART-like architectures passed in bfloat16.

**Cost.** Three forward passes and one backward pass of 8 tokens on the CPU at each start, 0.2 to 0.4 s for SmolLM2-135M. According to its source, Transformers replaces optional CUDA kernels for inputs on the CPU; that was not tried.

**Tests.** `test_a_model_that_does_not_predict_the_next_token_is_refused` in `tests/integrations/test_recipe_text.py`.
