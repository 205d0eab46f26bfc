"""Loads, verifies, submits and saves a model's weights."""
