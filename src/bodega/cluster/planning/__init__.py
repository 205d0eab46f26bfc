"""What a new run consists of: machines, topology, settings and the initial model."""
