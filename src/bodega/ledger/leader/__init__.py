"""The objects that exist only while a replica leads the ledger. None of them is replicated."""
