"""A training run through an upgrade, a backup and the loss of a site (docs/performance/rehearsal.md)."""
