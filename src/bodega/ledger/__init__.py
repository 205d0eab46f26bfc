"""The replicated log that orders session expiry against update acceptance."""
