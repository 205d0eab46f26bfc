# K140: A survivor that lost its lease dropped its takeovers

Found by a model testing takeovers.

**Symptom.** After a pause past its lease, a client left the records that it had taken over unclaimed for over 45 s.

**Cause.** The ended session's records were requeued as unique, after the watcher had searched for that expiry's freed tags.

**Fix.** The hot queue, unanswered claims and records that a task returns after the session's end are requeued as freed, so the next session claims them at once.

**Test.** tests/client/test_takeover.py.

**Cost.** Those records count in `taken_over_record_count`.
