"""Compiles the kernels that a shard uses, or loads them from the cache, before a process serves."""

import numpy as np

from bodega.index import warmup as index_warmup
from bodega.index.row_table import RowTable
from bodega.protocol.records.tags import TAG_BYTES, decode_tags
from bodega.shard import done_cache
from bodega.shard.claim_kernels import claim_tags, find_foreign_tag
from bodega.shard.registration import classify_tags


def compile_kernels() -> None:
    index_warmup.compile_kernels()
    done_cache.compile_kernels()
    tags = decode_tags(bytes(TAG_BYTES))
    values = np.zeros(1, np.uint64)
    table = RowTable(0, 1)
    table.clear_rows()
    claim_tags(table, tags, values, np.ones(2, np.uint64))
    find_foreign_tag(tags, 0, 1)
    classify_tags(np.zeros(1, np.uint8), tags, values, 1)
