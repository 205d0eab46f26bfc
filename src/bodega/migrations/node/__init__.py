"""Checks and converts the data of one node that a release up to 0.4.0 has written."""
