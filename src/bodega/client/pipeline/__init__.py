"""Moves a member's records from tagged to held: registration, claims, watches and their queues."""
