"""What keeps a session alive and valid: renewals, history checks, addresses and submissions."""
