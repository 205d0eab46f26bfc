# K112: `stop()` waited without end, and invalid settings hung

A model following other testers' leads found four faults. Two are fixed.

- **`iter_tasks` waited for background submissions after `stop()`,** for as long as an outage lasted. It now ends during an outage, and `close` applies its timeout. A plain timeout would have cut off a slow upload that is progressing.
- **`max_pending_submissions=-1` hung, and `lookahead_seconds=0` divided by zero.** Every setting is now validated.

**Tests.** `test_iter_tasks_ends_after_stop_during_an_outage` and `test_settings_that_would_hang_or_crash_are_refused`. **Cost.** None.

**Still open, with no fix tried.** An exhausted quota strands records that are tagged, and elections restart a slow download.
