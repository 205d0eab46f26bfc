"""The update store and the aggregator."""
