"""The grow-only map from tag to integer that shards keep on disk."""
