# K144: A task that skipped `load_model` got a seventh of its share

**Found by** the model that fixed [K27](k27-task-without-own-update.md).

**Symptom.** A lone member that kept its own weights got the shares 1, 1/7 and 1/7, and all records were done.

**Cause.** The client gave its last download as the base version, so the ledger counted the member's own updates as missing.

**Fix.** In a `mean` run, `submit` raises `InputError` for a task with trained records that has not called `load_model`. Nothing is sent. The guide already required the call.
The base cannot be inferred: the trainer may have kept its own weights, the last download or a file. Stating the newest version would remove the staleness penalty from exactly
the members that never get the others' updates.

**Test.** `test_task_without_load_model_is_refused_and_its_records_get_a_full_share_later` in `tests/client/test_aggregation_waits.py`.

**Cost.** Such a program now fails until it calls `load_model` in every task. `sum` runs are unchanged.
