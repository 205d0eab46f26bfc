"""Hands a run's members, revocations and exclusions to the run that replaces it (journal/seal.md).

Only `directories.py` and `resumption.py` use files or processes, so the simulator runs the other modules.
"""
