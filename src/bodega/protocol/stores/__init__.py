"""The requests, tickets and buffers that carry blobs to and from the stores."""
