"""The in-memory index of a store's durable blobs, rebuilt from its files at start-up."""

import collections
from pathlib import Path

from bodega.protocol.stores.store_messages import BlobKey
from bodega.store.blob_format import StoredBlob


class BlobIndex:
    def __init__(self) -> None:
        self.blobs: dict[BlobKey, StoredBlob] = {}
        self.models: dict[BlobKey, StoredBlob] = {}
        self.session_blobs: dict[int, dict[BlobKey, StoredBlob]] = {}
        self.file_blobs: dict[
            Path, dict[BlobKey, StoredBlob]
        ] = {}  # A file stays listed until it is deleted.
        self.member_byte_counts: collections.Counter[int] = collections.Counter()
        self._last_file_number = 0

    def add_file(self, path: Path) -> None:
        self.file_blobs.setdefault(path, {})
        self._last_file_number = max(self._last_file_number, int(path.stem))

    def allocate_file_name(self, suffix: str) -> str:
        """A name is not reused, so a deletion in a worker thread cannot hit a newer copy."""
        self._last_file_number += 1
        return f"{self._last_file_number:012}{suffix}"

    def add_blob(self, blob: StoredBlob) -> None:
        info = blob.info
        key = info.key
        self.remove_blob(key)
        self.blobs[key] = self.file_blobs[blob.path][key] = blob
        self.member_byte_counts[info.member_number] += info.byte_count
        if info.session_id is None:
            self.models[key] = blob
        else:
            self.session_blobs.setdefault(info.session_id, {})[key] = blob

    def remove_blob(self, key: BlobKey) -> bool:
        """Return whether the blob was present. Its space is reclaimed later."""
        blob = self.blobs.pop(key, None)
        if blob is None:
            return False
        info = blob.info
        del self.file_blobs[blob.path][key]
        self.member_byte_counts[info.member_number] -= info.byte_count
        if info.session_id is None:
            del self.models[key]
        else:
            del self.session_blobs[info.session_id][key]
            if not self.session_blobs[info.session_id]:
                del self.session_blobs[info.session_id]
        return True
