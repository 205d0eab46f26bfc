"""Record keys, addressed by the digest of their chunk's texts: independent of files, formats and runs."""

from pathlib import Path

import xxhash

from bodega.client.tag_cache.frame_log import FrameBody, FrameLog, FrameReader

_ChunkMetadata = tuple[bytes, int, int]  # Digest, length of the keys in bytes, checksum of the keys.


class KeyReader:
    def __init__(self, frames: FrameReader[list[_ChunkMetadata]], seed: int) -> None:
        self.path = frames.path
        self._frames = frames
        self._seed = seed
        self._locations: dict[bytes, tuple[int, int, int]] = {}  # Offset, length and checksum by digest.

    def load_new_frames(self) -> None:
        for chunks, body in self._frames.iter_frames():
            self._frames.keep_frame(body)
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
        keys = self._frames.read_bytes(offset, length)
        return keys if xxhash.xxh3_64_intdigest(keys, self._seed) == checksum else None

    def close(self) -> None:
        self._frames.close()


class KeyStore(KeyReader):
    """Thread-safe."""

    def __init__(self, directory: Path, cache_identity: str) -> None:
        # The identity seeds every checksum, so the keys of another identity are invalid under any file name.
        seed = xxhash.xxh3_64_intdigest(cache_identity.encode())
        self._log = FrameLog(directory / f"keys-{seed:016x}.log", list[_ChunkMetadata])
        super().__init__(self._log, seed)
        self.load_new_frames()

    def open_peer(self, path: Path) -> KeyReader:
        """Open another client's file of the same identity, which that client may be appending to."""
        return KeyReader(FrameReader(path, list[_ChunkMetadata], path.open("rb", buffering=0)), self._seed)

    def write_keys(self, keys_by_digest: dict[bytes, bytes]) -> None:
        chunks = [
            (digest, len(keys), xxhash.xxh3_64_intdigest(keys, self._seed))
            for digest, keys in keys_by_digest.items()
        ]
        self._index_frame(chunks, self._log.append_frame(chunks, b"".join(keys_by_digest.values())))
