"""The production servers and clients in one interpreter, on virtual time, reproducible from a seed."""
