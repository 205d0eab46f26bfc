# K22: Records that a collator dropped were done

A model testing the connectors found it with three usual collators: one that drops `None`, one that drops long items, and one that packs blocks and drops the rest.

**Cause.** A batch's indexes were taken before the member's collator ran.

**Fix.** `integrations/collation.py` counts an item whose tokens are in the batch, or whose batch has a row per item. For any other item it collates again without it: an equal batch means that it was left out.
Such an item is declined if it is also left out at the start of a batch, and otherwise trained later. A collator that is not repeatable, and loses tokens or rows, is refused.
Comparing only the counts of rows and tokens was rejected, because it refuses collators that pack and truncate.

**Tests.** `tests/integrations/test_collation.py`, and `test_records_that_the_collator_drops_are_declined`.

**Cost.** None for the default collator, and a search for each item's tokens for one that pads or flattens. A collator that tokenizes and packs runs once more per item.
