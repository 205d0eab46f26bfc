"""The network, disk and randomness that simulation replaces, and helpers for files and tasks."""
