# K245: An item whose tokens were all masked was trained twice

**Superseded by [the step planner](step-planner.md).** A collator that drops items at random is now refused unless it declares them, and no item is judged by its masks. The rest of this file, with its modules and tests, describes release 0.4.0.

A model testing the connectors saw two batches with random masking in which a kept item counted as left out. A collator that masks tokens and returns class labels reproduced it in 89 of 600 batches of items with 1 to 8 tokens.
`DataCollatorForLanguageModeling` did not, in 1,800 batches, because its labels have the masked tokens.

**Cause.** An item was left out if the batch did not depend on its tokens (journal/k22-collator-drops-records.md). The probes repeat the random numbers, so the same masks hid the changed tokens.
The item's label was trained, and its record was offered again.

**Fix.** Such an item counts if the collator returns a row per item, some row equals no item, and a field of the batch depends on the item's numbers or strings.
With later random numbers, the tokens must reach the batch's first field and no other, and the numbers and strings the same fields as before. The generators are then restored.
An item of which the batch has neither a token nor a label is still trained later.

**Attempts that failed.** Both versions were compared on 4,000 batches of 14 kinds of collator, with an oracle that follows each token.

- Looking for the masked row at the item's index missed collators that sort, shuffle or filter.
- Taking any field that depends on the item for its label lost the items of a collator that drops at random, but returns the lengths of all.

With the fix, all 601 batches that had left out a kept item are exact, and no other result changed.

**What remains.** If all 16 further masks hide the whole item too, it is left out. For one token that is masked with probability 0.5, that is one case in 65,536.

**Tests.** `test_labeled_item_counts_if_all_of_its_tokens_are_masked` and `test_record_whose_only_token_is_masked_is_trained_once`.

**Cost.** For an item whose tokens the batch ignores: two more calls of the collator, about seven if the item is masked, and 51 for a filler row that keeps its label. The 4,000 batches took 48 s instead of 37 s.

**A regression.** A model testing the fix found that an item's index was taken for its label if a filler replaced the item at random: 200 records were done and 167 trained. An empty row now never counts as masked, and labels that are vectors are changed too
(`test_index_of_an_item_that_a_filler_replaces_at_random_is_no_label`). `torch.uint32` labels cannot be changed that way; with them, a collator that shuffles, masks and drops at random had a dropped item counted in 2 of 30 batches, and in none before.
