# K434: a second attempt got the rows that `split_row` had changed

Found by a model testing the training connectors.

**Symptom.** After an exception and another call, 16 of 64 messages of done records were not in the model.

**Cause.** `TaskAccount.iter_rows` yielded shallow copies of the rows that it keeps for later attempts.

**Fix.** It copies nested mappings and lists too, once per row and attempt. Arrays stay shared.

**Test.** `test_second_attempt_gets_the_nested_fields_that_split_row_has_changed`.
