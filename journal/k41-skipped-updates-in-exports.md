# K41: Exports counted skipped updates as included

**Found by** a model testing the operator's tools.

**Symptom.** After 12 of 30 updates were skipped, `model export` and `model download` said "with 30 updates".

**Cause.** They reported the version's last update number as a count.

**Fix.** `update_count` leaves out the skipped updates up to that version, and `skipped_update_count` has them. Both commands print it, and `model updates` marks each one.

**Test.** `test_export_counts_skipped_updates_apart` in `tests/client/test_aggregation_waits.py`.

**Cost.** One more request per export.
