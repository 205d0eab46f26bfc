"""Enrollment, the lists of members and operators, and requests to the key service."""
