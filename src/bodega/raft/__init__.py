"""Raft consensus: a sans-I/O core, its log storage and the driver that runs replicas."""
