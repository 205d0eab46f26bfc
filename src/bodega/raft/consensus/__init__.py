"""The Raft algorithm and its restart protocol, without I/O or a clock."""
