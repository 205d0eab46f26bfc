"""The operator's side of exclusions: quotas, lifts, and carrying them into a restored or next run."""
