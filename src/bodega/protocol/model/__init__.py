"""The model's slices, encodings and weights, and the requests between aggregators."""
