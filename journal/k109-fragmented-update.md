# K109: A fragmented update outgrew its frame

Found by a model testing long runs.

**Symptom.** An update of 375,000 records with as many offset ranges failed with a frame of 3 MB.

**Cause.** A range takes 8 bytes, and only the number of records limited a task.

**Fix.** A task stops taking records once the worst subset of them would fill a frame.

**Test.** tests/client/test_range_budget.py.

**Cost.** A task of fragmented offsets ends at 220,000 to 260,000 records, whatever `max_records` is. The protocol is unchanged.
