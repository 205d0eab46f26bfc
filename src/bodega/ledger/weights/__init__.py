"""The rules for an update's weight, its sample and its refusal as an outlier."""
