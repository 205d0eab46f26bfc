"""Framed remote procedure calls over mutual TLS, and routing to group leaders."""
