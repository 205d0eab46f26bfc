"""Messages, errors, limits and the run manifest. This package imports nothing else from bodega."""
