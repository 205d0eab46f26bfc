# K33: a declined row hid its trainable duplicate

A model testing the client had each text in two rows, and declined by the rows' metadata. About 2,500 of 5,000 texts were never offered again, and the client said that it was complete.

**Cause.** A second row with the same offset counted as skipped as soon as it was claimed, whatever became of the first.

**Fix.** When a task ends, each offset that it declined goes to the next row with that offset. When a session ends, the duplicates of records that are not done return to the backlog,
because the next session may decline their first row. Two rows of one text are never in open tasks together, since a trainer could train both.

**Test.** `test_duplicate_of_a_declined_row_is_offered`, with and without a lost lease.

**Cost.** A text with N rows that are all declined takes up to N tasks, where it took one. Offering the next row within the task would need a decline to be final, but a
declined record may still be marked as trained. `record_filter` has no such cost.

**Regression.** A model reviewing the fix declined 20,000 empty texts: the run had not ended after 2,315 tasks, where it took one. Duplicates are now read, and declined with a row if they
equal it in all that the task's trainer has read: the text, or every field once it has used `batch.rows` (`test_rows_identical_to_a_declined_one_take_no_task`).
Rows that differ are the subject of journal/k143-declined-rows-take-a-task-each.md.
