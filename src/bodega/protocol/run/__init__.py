"""The run's manifest, parameters, settings, features and steering."""
