# K258: very slow syncs left `bodega_disk_sync_seconds` healthy

A model testing the operator's tools delayed each sync of a server by 8 s. After 18 s the metric was 0.003, and `status` did not say `has a slow disk`.

**Cause.** The metric was the minimum of the last three finished probes, however old.

**Fix.** Probes that ended over 12 s ago no longer count, and the running probe counts with its duration so far. The value is still the minimum of at least two probes, so one slow sync does not raise it.
The defect report, which moves leaderships, does not read this metric and is unchanged.

**Test.** `test_sync_metric_shows_very_slow_syncs_but_not_a_single_one`. **Cost.** None known. A first sync that never returns shows only in `bodega_is_disk_failing`.
