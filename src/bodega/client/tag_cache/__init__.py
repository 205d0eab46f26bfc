"""The client's on-disk cache of record keys and record locations."""
