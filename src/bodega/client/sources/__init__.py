"""Reading a member's records from files, datasets and sequences."""
