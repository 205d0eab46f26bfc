"""Reads a small source into memory, without tags or a state directory."""

import contextlib
import tempfile
from collections.abc import Callable
from typing import Any

import numpy as np

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import ScanProgress, SourcePosition
from bodega.client.sources.source import Source, open_source
from bodega.protocol.run.manifest import Normalization


def read_rows(
    source: Source, options: SourceOptions, add_texts: Callable[[list[str]], None] = lambda texts: None
) -> list[dict[str, Any]]:
    """Return each valid record as `Batch.rows` would, in the source's order. `add_texts` gets their texts."""
    rows: list[dict[str, Any]] = []
    with contextlib.closing(open_source(source, options, Normalization.EXACT)) as records:
        for block in filter(len, records.iter_blocks(SourcePosition(), ScanProgress())):
            entries, lengths = block.entries.copy(), np.array(list(map(len, block.spooled_payloads)))
            np.copyto(entries["offset"], np.cumsum(lengths) - lengths, where=lengths > 0)
            with tempfile.TemporaryFile() as spool:
                spool.writelines(block.spooled_payloads)
                spool.flush()
                batch = records.read_batch(entries, spool.fileno(), np.zeros_like(lengths))
                rows += batch.rows
                add_texts(batch.texts)
    return rows
