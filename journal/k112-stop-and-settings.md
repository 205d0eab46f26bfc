# K112: `stop()` waited without end, and invalid settings hung

A model following other testers' leads found four faults.

- **`iter_tasks` waited for background submissions after `stop()`,** for as long as an outage lasted. It now ends during an outage, and `close` applies its timeout. A plain timeout would have cut off a slow upload that is progressing.
  A later tester showed that the wait after the last task, and `load_model`, still ignored `stop()` in an outage. They now end too (`test_stop_ends_a_download_or_the_final_wait_during_an_outage`).
- **`max_pending_submissions=-1` hung, and `lookahead_seconds=0` divided by zero.** Every setting is now validated.

**Tests.** `test_iter_tasks_ends_after_stop_during_an_outage` and `test_settings_that_would_hang_or_crash_are_refused`. **Cost.** None.

## Elections restarted a slow download

Only the ledger's leader knew which versions were being read. A new leader listed none, so the stores deleted their slices.

**Fix.** A store keeps the previous leader's list for another 30 s. It recognizes a new leader by its new challenge.

**Test.** `test_downloaded_version_outlasts_elections_until_its_timeout`. **Cost.** After an election, such a version takes disk space for up to 30 s longer.

## An exhausted key quota stranded tagged records

Tagging runs ahead of training, and its refusal ended the run like a malformed record, after one task. Each rerun did the same.

**Fix.** After a refusal the tag cache reads the rest of the source without evaluations. Records without a cached key get a tag of zeros, which the pipeline leaves out, so cached
records after them are trained too. The error is raised once the others are done.

**Test.** `tests/client/test_exhausted_quota.py`. **Cost.** The error comes later; a warning is logged at once. The evaluations of a window that was refused halfway are spent.
