# K136: A float32 or timestamp column changed a record's tag

A model testing the client converted JSON Lines to Parquet, and 500 done records were trained again: 3.8 had become
3.799999952316284, and "1969-07-20" had become "1969-07-20 00:00:00.000".

**Cause.** Neither type keeps the value's spelling, and the reader chose one.

**Fix.** A record whose identity depends on such a value is refused unless the format is declared. No tag changes. Choosing the
shortest spelling was rejected: the file would then differ from its own `Dataset` and from JSON that was exported from it.

A second model found that the first fix missed float16, times, durations and decimals, and every `Dataset`. It had compared two casts of a column. Now
`spellings.py` restores each such value's type from the Arrow schema, and `encode_row` refuses it, as it does a NumPy or PyTorch float in any sequence. A sequence
has no format to declare. A cast to float64 keeps the tags that it had, so an existing run trains nothing again.

**Tests.** `test_ambiguous_columns.py`. Its `Dataset` is a stand-in; the real class was checked once outside the suite.

**Cost.** Such files need `--format`, and such sequences a cast. A row whose selected column contains such a type is encoded twice.

**Limit.** A float32 that the member's own code has widened, as in a `Dataset`'s transform, is the same Python float as 3.799999952316284 from JSON. No reader can tell them apart.
