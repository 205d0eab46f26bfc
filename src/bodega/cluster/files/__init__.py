"""The base classes of ClusterDirectory: one for each part of the operator's directory."""
