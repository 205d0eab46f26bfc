"""The member's client: record sources, tag cache, session, queues and tasks."""
