# K112: `stop()` waited without end, and invalid settings hung

A model following other testers' leads found four faults. Two are fixed.

- **`iter_tasks` waited for background submissions after `stop()`,** for as long as an outage lasted. It now ends during an outage, and `close` applies its timeout. A plain timeout would have cut off a slow upload that is progressing.
  A later tester showed that the wait after the last task, and `load_model`, still ignored `stop()` in an outage. They now end too (`test_stop_ends_a_download_or_the_final_wait_during_an_outage`).
- **`max_pending_submissions=-1` hung, and `lookahead_seconds=0` divided by zero.** Every setting is now validated.

**Tests.** `test_iter_tasks_ends_after_stop_during_an_outage` and `test_settings_that_would_hang_or_crash_are_refused`. **Cost.** None.

**Still open, with no fix tried.** An exhausted quota strands records that are tagged, and elections restart a slow download.
