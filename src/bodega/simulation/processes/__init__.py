"""Runs a workload on real processes, injects its faults and checks the result."""
