"""Turns a task's records into items, plans and collated batches."""
