# K585: a Dataset behind `random_split` got other tags

**Found by** a model testing the client: 6 of 6 done chats with a tool argument of 0.7 were trained again.

**Cause.** JSON columns were parsed exactly only for a source that has the schema itself. The same find's formats are fixed [separately](dataset-formats-and-json-numbers.md).

**Fix.** From identity version 4, the indexes of a `Subset` or `ConcatDataset` are followed to each Dataset, whose JSON columns are parsed exactly.

**Copies.** A transform, another wrapper or `list(dataset)` has no schema. If the process has imported `datasets`, a number in such rows is refused if it is exactly what that library makes of a short decimal:
its JSON parser of one with up to 9 digits, or a float32 column of one with up to 5. Correcting it instead would change the tag of an intended 0.30000000000000004. None of 20,000 random normal values is refused.

**What remains.** Longer originals, rows that another process has copied, and timestamps, decimals and float16 behind a wrapper.

**Tests.** `tests/integrations/test_datasets_json.py`.

**Cost.** These columns are parsed twice; not timed.
