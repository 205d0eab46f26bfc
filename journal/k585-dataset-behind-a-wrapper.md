# K585: a Dataset behind `random_split` got other tags

**Found by** a model testing the client: 6 of 6 done chats with a tool argument of 0.7 were trained again.

**Cause.** JSON columns were parsed exactly only for a source that has the schema itself. The same find's formats are fixed [separately](dataset-formats-and-json-numbers.md).

**Fix.** From identity version 4, the indexes of a `Subset` or `ConcatDataset` are followed to each Dataset, whose JSON columns are parsed exactly.

**What remains.** A transform, another wrapper or `list(dataset)` gives the inexact numbers, which no reader can tell from intended ones. The check for float32 and decimal columns also needs the Dataset itself.

**Test.** `test_numbers_are_parsed_exactly_behind_a_wrapper` in `tests/integrations/test_datasets_json.py`, with an xfail for a list.

**Cost.** These columns are parsed twice; not timed.
