"""The member's client: record sources, tag cache, session, queues and tasks."""

import bodega.runtime.forks  # noqa: F401  Its hooks must cover the rest of the client's import.
