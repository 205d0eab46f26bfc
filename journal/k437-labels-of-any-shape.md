# K437: `train_model` weighted a classifier's batches by their input length

Found by a model testing the training connectors.

**Symptom.** With accumulation, 8 long texts of 16 got 98% of the gradient's weight.

**Cause.** `count_labels` ignored `labels` of another shape than `input_ids`, so the token counts were used.

**Fix.** It counts the `labels` other than -100 of any shape, at no further cost.

**Test.** `test_gradient_of_a_classifier_is_that_of_the_mean_over_its_items`.
