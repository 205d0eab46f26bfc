"""Reports on a running cluster. Nothing here changes a server."""
