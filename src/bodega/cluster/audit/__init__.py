"""Checks a cluster's stored state against itself."""
