"""Workloads, fault injection and the history checker."""
