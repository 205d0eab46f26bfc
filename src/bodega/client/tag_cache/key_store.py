"""Record keys, addressed by the digest of their chunk's texts: independent of files, formats and runs."""

from pathlib import Path

import xxhash

from bodega.client.tag_cache.frame_log import FrameBody, FrameLog

_ChunkMetadata = tuple[bytes, int, int]  # Digest, length of the keys in bytes, checksum of the keys.


class KeyStore:
    """Thread-safe."""

    def __init__(self, directory: Path, cache_identity: str) -> None:
        # The identity seeds every checksum, so the keys of another identity are invalid under any file name.
        self._seed = xxhash.xxh3_64_intdigest(cache_identity.encode())
        self._log = FrameLog(directory / f"keys-{self._seed:016x}.log", list[_ChunkMetadata])
        self._locations: dict[bytes, tuple[int, int, int]] = {}  # Offset, length and checksum by digest.
        for chunks, body in self._log.iter_frames():
            self._log.keep_frame(body)
            self._index_frame(chunks, body)

    def _index_frame(self, chunks: list[_ChunkMetadata], body: FrameBody) -> None:
        offset = body.offset
        for digest, length, checksum in chunks:
            self._locations[digest] = (offset, length, checksum)
            offset += length

    def read_keys(self, digest: bytes) -> bytes | None:
        """Return None if the chunk is absent or damaged."""
        if digest not in self._locations:
            return None
        offset, length, checksum = self._locations[digest]
        keys = self._log.read_bytes(offset, length)
        return keys if xxhash.xxh3_64_intdigest(keys, self._seed) == checksum else None

    def write_keys(self, keys_by_digest: dict[bytes, bytes]) -> None:
        chunks = [
            (digest, len(keys), xxhash.xxh3_64_intdigest(keys, self._seed))
            for digest, keys in keys_by_digest.items()
        ]
        self._index_frame(chunks, self._log.append_frame(chunks, b"".join(keys_by_digest.values())))

    def close(self) -> None:
        self._log.close()
