"""Compiles the kernels that a shard uses, or loads them from the cache, before a process serves."""

import numpy as np

from bodega.index import warmup as index_warmup
from bodega.protocol.tags import TAG_BYTES, decode_tags
from bodega.shard.claim_table import ClaimTable, SessionTail


def compile_kernels() -> None:
    index_warmup.compile_kernels()
    tags = decode_tags(bytes(TAG_BYTES))
    ClaimTable(0, {}).claim_tags(SessionTail(1, 0), 1, tags, np.zeros(1, np.uint64), lambda _: None)
