"""Chunks of model versions as encrypted, immutable HTTP objects, which any cache may hold."""

from typing import Annotated

import msgspec

from bodega.protocol.request import GATEWAYS, MEMBERS, Count, Digest, Request
from bodega.protocol.stores.store_messages import BlobName

CACHE_PATH_PREFIX = "/bodega/v1"  # Followed by /BLOB_NAME/TOKEN/CHUNK_INDEX.
STORE_HEADER = "Bodega-Store"  # Names the store to ask. It is not part of the cache's key.


class CacheKeys(msgspec.Struct, frozen=True):
    """The same for all members, and valid for one blob."""

    token: bytes  # Part of the URL. It lets a cache fetch the ciphertext.
    key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]

    def __repr__(self) -> str:
        return "CacheKeys(...)"


class GetCacheKeys(Request[CacheKeys]):
    """The store counts this as a read of the blob, for which it keeps a superseded version."""

    roles = MEMBERS
    blob_name: BlobName
    digest: Digest


class ReadCacheObject(Request[bytes]):
    roles = GATEWAYS
    blob_name: BlobName
    digest: Digest
    token: bytes
    chunk_index: Count
