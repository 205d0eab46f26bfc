"""Compiles the kernels that a shard uses, or loads them from the cache, before a process serves."""

import numpy as np

from bodega.index import warmup as index_warmup
from bodega.protocol.tags import TAG_BYTES, decode_tags
from bodega.shard.claim_table import ClaimTable, SessionTail


def compile_kernels() -> None:
    index_warmup.compile_kernels()
    tags = decode_tags(bytes(TAG_BYTES))
    done_values = np.zeros(1, np.uint64)
    table = ClaimTable(0, {}, 0)
    table.add_done_tags(np.zeros((64, 2), np.uint64))
    table.lookup_states(tags, done_values)
    table.claim_tags(SessionTail(1, 0), 1, tags, done_values, lambda _: None)
