"""Bulk connections: how large blobs cross the network. See journal/bulk-connections.md."""
