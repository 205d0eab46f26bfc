"""The progress and the finalization of a rolling upgrade."""
