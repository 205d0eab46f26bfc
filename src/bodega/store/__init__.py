"""The update store: durable blobs, their repair from peers and their garbage collection."""
