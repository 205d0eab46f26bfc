"""Bounds the memory that unfinished uploads of updates keep between their chunks."""

import collections

from bodega.protocol.errors import RequestRefusedError
from bodega.store.partial_upload import PartialUpload

_MAX_MEMBER_FRACTION = 0.25


class UploadMemory:
    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._total_byte_count = 0
        self._member_byte_counts: collections.Counter[int] = collections.Counter()
        self._upload_byte_counts: dict[PartialUpload, int] = {}

    def charge_upload(self, upload: PartialUpload) -> None:
        """Record the current size of `upload`, or refuse its growth. It grows only until its header ends."""
        info, byte_count = upload.info, upload.retained_byte_count
        growth = byte_count - self._upload_byte_counts.get(upload, 0)
        member_byte_count = self._member_byte_counts[info.member_number]
        max_growth = min(
            self._max_bytes - self._total_byte_count,
            _MAX_MEMBER_FRACTION * self._max_bytes - member_byte_count,
        )
        if info.session_id is not None and growth > max(0, max_growth):
            raise RequestRefusedError(
                f"the store has too many unfinished uploads: they use {self._total_byte_count} of "
                f"upload_memory_bytes={self._max_bytes}, and this member's use {member_byte_count}",
                retry_after_seconds=1.0,
            )
        self._upload_byte_counts[upload] = byte_count
        self._add_bytes(info.member_number, growth)

    def release_upload(self, upload: PartialUpload) -> None:
        self._add_bytes(upload.info.member_number, -self._upload_byte_counts.pop(upload, 0))

    def _add_bytes(self, member_number: int, byte_count: int) -> None:
        self._total_byte_count += byte_count
        self._member_byte_counts[member_number] += byte_count
