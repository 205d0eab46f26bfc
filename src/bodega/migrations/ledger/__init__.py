"""Replays the ledger entries of releases up to 0.4.0 under their rules, and raises their cluster version."""
