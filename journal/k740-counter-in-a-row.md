# K740: a `Counter` in a row was trained with multiplied counts

**Found by** a model testing the connectors. `transform` got 8 and 4 for `Counter(a=2, b=1)`, and the update was accepted.

**Cause.** `copy_containers` and `move_to_device` replaced the members of a copied mapping with `update`, and `Counter.update` adds.

**Fix.** Both assign each member.

**Test.** `tests/integrations/test_batch_fields.py`.
