# K423: `merge_fan_in = 1` hung the registries

**Found by** a model testing settings.

**Cause.** The search for a run's tier multiplies by the fan-in, and never ended.

**Fix.** `merge_fan_in` must be at least 2, and `tier_base_entry_count` at least 1.

**Tests.** `tests/index/test_index_settings.py`.

**Cost.** None.
