# K194: A filtered item was done if its tokens occurred elsewhere in the batch

**Superseded by [the step planner](step-planner.md).** A filtering collator is now refused unless it declares its items. The rest of this file, with its modules and tests, describes release 0.4.0.

A model testing the members' side found it with a collator that drops short items and truncates long ones. All three headings that a paragraph quoted were done and untrained.
An item that equals the padding or a separator was lost in the same way.

**Cause.** An item whose tokens occurred in the batch was taken as present, and never probed (journal/k22-collator-drops-records.md).

**Fix.** Unless each row is its item, the tokens of all matched items are changed and the batch is collated once more. The matches count only if all changed tokens appear, and were absent before. Otherwise those items are probed, and so is any item that another one contains.

**Attempt that failed.** Confirming each match separately: a short item's changed tokens occurred in those of a truncated one.

**What remains.** A collator that is not repeatable cannot be probed. If the tokens of all items occur in two of its batches, they all count, because a refusal would also hit one that only pads at random.

**Tests.** `test_filtered_item_is_left_out_although_its_tokens_occur_in_the_batch` and `test_filter_is_exact_for_items_with_few_distinct_tokens`.

**Cost.** One more call of a collator that packs, flattens or reorders, or one per item if the items are tuples. For 16 items of 100 to 400 tokens on a shared machine, padding took 3.6 ms instead of 2.9 ms, flattening 5.4 ms instead of 1.8 ms, and packing 9.3 ms instead of 5.6 ms.

**Further variants.** A model testing collators that mask at random found that one that is not repeatable also hides an item that it replaces by a filler or a copy, and one that it filters if the batch has enough padding and no attention mask.
`DataCollatorForLanguageModeling(seed=...)` creates its generator in its first call, so its first batch is not repeatable: a filter around it is then refused or unnoticed. No fix was tried; `tests/integrations/test_known_gaps.py` has the three variants.
