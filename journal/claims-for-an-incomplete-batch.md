# A claim was delayed while the trainer waited for it

**Found by** `test_trainer_that_reads_ahead_prefetches_only_if_it_overlaps_uploads`, when another change shifted its schedule.

**Symptom.** Three of six tasks waited up to 2 s for their batch, so the model was prefetched at the wrong time.

**Cause.** A claim's slack counted the records that the task had taken as work in progress, even if they were less than a batch.

**Fix.** A claim has no slack while a task waits for the rest of a batch.

**Test.** The same one, in `tests/client/test_model_prefetch.py`.

**Cost.** Such claims do not share a round of replication with others.
