"""Raft: `host` runs a process's replicas, each a `consensus` core, its `storage` and its `driver`."""
