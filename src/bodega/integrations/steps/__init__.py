"""Runs and checks optimizer steps. `training.py` is the loop of `train_model`."""
