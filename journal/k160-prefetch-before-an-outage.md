# K160: The task after an outage started from the version before it

**Found by** the model that fixed [K28](k28-shares-during-an-outage.md), from the code.

**Symptom.** A submission was blocked for 10 s while another member trained. The next task started from version 0, so in a `mean` run it would count as stale.

**Cause.** A prefetch that starts with a submission stayed valid for twice that submission's duration, without a limit.

**Fix.** It expires 3 s plus ten download durations after its start. The shorter of the last two downloads counts, since one may include an outage.

**Test.** `test_task_after_a_blocked_submission_starts_from_the_newest_version` in `tests/client/test_model_prefetch.py`.

**Cost.** A member whose upload takes more than ten times as long as its download asks for the version again, which adds at most a tenth to its transfers.
