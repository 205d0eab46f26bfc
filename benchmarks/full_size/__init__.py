"""The main job on one machine or on many, with every answer checked; see docs/performance/full-size.md."""
