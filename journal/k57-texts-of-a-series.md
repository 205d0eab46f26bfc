# K57: `Texts` of a pandas Series merged records

Found by a model testing the sources. An exploded Series was trained as lists of three paragraphs, and then raised KeyError.

**Cause.** Subscripting a Series selects by label, and `Texts` accepted any element.

**Fix.** Sequences with `iloc` are read by position. `Texts` refuses mappings and data frames, and an element that is not text is
invalid.

**Tests** (in `tests/sources` unless a path is given). `test_sequences.py`.

**Cost.** Structured records must be passed as dicts, not through `Texts`.
