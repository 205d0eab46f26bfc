# K22: Records that a collator dropped were done

A model testing the connectors found it with three usual collators: one that drops `None`, one that drops long items, and one that packs blocks and drops the rest.

**Cause.** A batch's indexes were taken before the member's collator ran.

**Fix.** `integrations/collation.py` counts an item whose tokens are in the batch, or whose batch has a row per item. For any other item it collates again without it: an equal batch means that it was left out.
Such an item is declined if it is also left out at the start of a batch, and otherwise trained later. A collator that is not repeatable, and loses tokens or rows, is refused.
Comparing only the counts of rows and tokens was rejected, because it refuses collators that pack and truncate.

**Tests.** `tests/integrations/test_collation.py`, and `test_records_that_the_collator_drops_are_declined`.

**Cost.** None for the default collator, and a search for each item's tokens for one that pads or flattens. A collator that tokenizes and packs runs once more per item.

**After a review.** A model testing the fix lost records with a flat tensor whose length was a multiple of the batch size, with filler rows, and with a packer that shuffles.
A row now stands for a tokenized item only if most of their tokens agree. A second probe replaces an item's tokens, which keeps a shuffle's permutation; a doubtful item thus costs two calls.
Valid records were declined by a packer that sorts, and in a last batch that filled no block. An item is now declined only if the collator also drops it alone, or if its batch is empty before the pass has trained anything.
Labels masked by the collator's own generator were refused; then only the tokens are compared. `tests/integrations/test_known_gaps.py` has what remains.

The second probe at first replaced only `input_ids`. A model testing it joined prompts and completions and truncated them from the left: 9 of 45 records had lost their whole prompt, were taken as left out, and were trained two or three times.
The probe now replaces the tokens of every field but masks (`test_item_counts_if_only_its_prompt_is_truncated`).

The same 9 records were still trained again if the completion was a string that the collator tokenizes. Before an item is taken as left out, a third probe now changes its strings and nested fields.
If the batch's arrays then change, and still do not depend on its `input_ids`, the batch is refused before it is trained (`test_item_of_which_only_a_string_is_collated_is_refused`).
Counting the item instead was rejected: a changed string may also pass a filter, which would make an untrained record done. The probe costs up to three calls per such item, and refuses a correct collator.

Two more finds are expected failures. A collator that crops with its own generator and returns [time, batch] is refused, because a packer with state can return the same shape.
With `batch_size=1`, a filtered record is offered again (92 and 105 tasks instead of about 32), because its empty batch equals that of a valid record that fills no block.
