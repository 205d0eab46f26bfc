# K136: A float32 or timestamp column changed a record's tag

A model testing the client converted JSON Lines to Parquet, and 500 done records were trained again: 3.8 had become
3.799999952316284, and "1969-07-20" had become "1969-07-20 00:00:00.000".

**Cause.** Neither type keeps the value's spelling, and the reader chose one.

**Fix.** A record whose identity depends on such a value is refused unless the format is declared. No tag changes. Choosing the
shortest spelling was rejected: the file would then differ from its own `Dataset` and from JSON that was exported from it.

**Test.** `test_a_selected_value_without_its_spelling_needs_a_declared_format`.

**Cost.** Such files need `--format`. A selected column that contains either type is converted twice.

**What remains.** A `Dataset` or sequence gives a float32 already widened, and is not refused. Nor are float16, times of day and decimals.
