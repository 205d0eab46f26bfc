"""The error of a read whose failure does not show whether the device or the content is at fault."""

from bodega.protocol.errors import CorruptionError


class UnreadableDataError(CorruptionError):
    """The data may be intact. SQLite, for one, reports EIO within a statement as a malformed database."""
