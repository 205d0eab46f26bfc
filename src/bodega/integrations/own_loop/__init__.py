"""Observes a member's own loop over `iter_steps`."""
