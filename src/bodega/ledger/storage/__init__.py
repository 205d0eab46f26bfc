"""The files that hold the ledger's checkpoint and its history."""
