# K510: a VARIANT column was trained as its encoding

**Found by** a model testing clients and record files. Three done chats and an excluded one were trained as `{"metadata":"\u0001...`.

**Cause.** pyarrow presents the type as a struct of binary fields.

**Fix.** A selected column that has that struct at any depth, or a dotted path that leads into or to one, is refused, with the advice to cast it to JSON.

**Tests.** `tests/sources/test_misread_structure.py`, which also follows the remedies.

**Cost.** None.
