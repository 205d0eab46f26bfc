# K451: on several ranks, views exhausted memory and a filler made the weights NaN

Found by a model testing the training connectors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A record of 100,000 tokens became a message of 157 MB. | PyTorch pickles each view with its whole storage. | The ranks' pickler clones a tensor that is smaller than its storage. | `test_message_with_views_has_about_the_size_of_their_tensor` |
| With FSDP2 and `average_tokens_across_devices=False`, the weights became NaN. | A rank with only a filler divided its loss by 0 labels. | The count is at least 1. | `test_rank_with_only_a_filler_does_not_divide_its_loss_by_zero` |
