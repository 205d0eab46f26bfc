"""The network, disk and randomness that a process uses, replaceable in simulation."""
