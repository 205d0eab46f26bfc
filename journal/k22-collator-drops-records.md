# K22: Records that a collator dropped were done

**Superseded by [the step planner](step-planner.md).** A collator is now called once, and must show or declare its items. The rest of this file, with its modules and tests, describes release 0.4.0.

A model testing the connectors found it with three usual collators: one that drops `None`, one that drops long items, and one that packs blocks and drops the rest.

**Cause.** A batch's indexes were taken before the member's collator ran.

**Fix.** `integrations/batches/collation.py` counts an item whose tokens are in the batch, or if the batch has exactly the rows that its items give alone. Any other item is left out only if the batch does not depend on it.
That is tested by collating again with the same random numbers, from the global generators and from those that the collator refers to (`integrations/random_state.py`).

| Probe | Shows |
|---|---|
| The item is removed | A filter, or a packer without room. The item is declined only if it is also dropped alone. |
| Its tokens are replaced, and then its other fields | A filler row, or a packer that shuffles. A value of an unknown type is replaced by one that raises when it is read. |
| Items with equal rows are replaced by each other | Which of them the collator has replaced by a copy of the other. |
| An empty batch's items are repeated up to 2^17 tokens | Whether they are filtered, and so declined, or fill no block, and so offered again. |
| A collator that is still not repeatable is called without each doubtful item | It is accepted if its batch shrinks each time, and refused otherwise. |

**Attempts that failed.** Models testing each version found these faults.

- Comparing the counts of rows and tokens refused collators that pack and truncate, and missed filler rows and flat tensors.
- Taking a row count that the items divide for a row per item lost 11 of 240 records with a collator that tokenizes and keeps full windows, and 56 with a packer of `uint8` tokens.
- Replacing only `input_ids` took an item whose prompt was truncated for a dropped one: 9 of 45 records were trained two or three times. Refusing such items covered only strings and nested tokens.
  Completions held as bytes, a `uint16` array or an object were still trained twice.
- Calling the collator again overwrote a batch in a preallocated tensor, so that 11 of 45 records were trained twice and 11 never. The batch is now copied first.
- A packer that keeps its remainder passed if its batch was empty or had a row per item. Others passed when one further call repeated the batch or its shape by chance.
  The batch must now repeat twice in a row, or its size in eight calls. Of 4,000 random packers with blocks of 2 to 24 tokens, 184 had been accepted with wrong tokens; now none is.
- Restoring only the global generators refused collators that mask or crop with their own, and lost records with a packer that shuffles with its own.
- Declining an empty batch unless its pass had trained something declined a packer's valid first batch. With `batch_size=1` it offered filtered records again: 92 and 105 tasks instead of about 32.

**What remains**. The client sees a collator only as a function of its items.

- `value if value > 0 else 0.0` is both a placeholder for a bad record and a correct clamp. A tokenizer that maps an empty text to one token is likewise a filter with a filler row.
  The two programs are the same function, so no fix exists. Such an item counts, unless the attention mask shows that its row is empty.
- If fillers replace all items of a batch, and no attention mask shows that its rows are empty, the items count even if they are tokenized. No fix was tried.
- A packer that tokenizes, shuffles and drops tokens loses records. No text is known to have as many tokens as another, so neither probe keeps the batch. That is not a proof that no fix exists.
- A collator that creates a generator in each call, and returns a size that its items do not determine, is refused. One that keeps tokens between calls can return the same batches.
  One that drops a fixed number of random items is accepted, and they are done: in 194 of 200 batches of four. A second call shows nothing about the first, since its random numbers cannot be repeated. A generator that is created once works.
- A packer that keeps its remainder is refused, although 0.3.0 accepted it. Its buffer is not empty when the task is submitted. If those tokens' record is done, they are lost when the member stops.
  If it is offered again, they are trained twice. The client can neither empty the buffer nor undo what its own calls have added, so it has no correct mark for that record. `split_row` can cut the windows instead.
- Such a packer looks like a truncation while its remainder is small. With items of 129 tokens and blocks of 64 or 128, its first four batches often passed.

**Tests.** `tests/integrations/test_collation.py`, and `test_records_that_the_collator_drops_are_declined`.

**Cost.** None for the default collator. Otherwise a copy of the batch, a search for generators and for each item's tokens, a call and a hash per item of an untokenized batch other than images, and two to six calls per doubtful item.
A batch with a doubtful item takes one more call, or up to 16 if it is not repeatable, which the following figures do not include.
For batches of 16 on a shared machine, a collator that pads took 2.1 ms instead of 0.9 ms, one that tokenizes and pads 22 ms instead of 6.9 ms, one that tokenizes and flattens 78 ms instead of 3.7 ms, and an empty batch of texts 84 ms instead of 4.3 ms.
