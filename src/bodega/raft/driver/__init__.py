"""Runs one replica on the event loop: log writes, its state machine, snapshots and restarts."""
