"""The operator's side of `bodega migrate`, and the other steps for a run of release 0.4.0 or earlier."""
