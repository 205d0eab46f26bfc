"""Parquet and Arrow IPC (file and stream format). A record's line is its row number."""

import io
from collections.abc import Iterator
from itertools import repeat
from typing import Any

import pyarrow
import pyarrow.parquet

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import (
    BLOCK_BYTES,
    BLOCK_ROW_COUNT,
    InvalidRecordError,
    PayloadBlock,
    find_text_field,
)
from bodega.client.sources.streams import InvalidFileError, encode_rows

_ARROW_FILE_MAGIC = b"ARROW1"


def read_parquet(file: io.BufferedReader, options: SourceOptions) -> Iterator[PayloadBlock]:
    return _read_batches(_iter_parquet_batches(file), options)


def read_arrow(file: io.BufferedReader, options: SourceOptions) -> Iterator[PayloadBlock]:
    return _read_batches(_iter_arrow_batches(file), options)


def _iter_parquet_batches(file: io.BufferedReader) -> Iterator[tuple[Any, float | None]]:
    # With `buffer_size` and without `pre_buffer`, memory use is independent of the row group size.
    parquet_file = pyarrow.parquet.ParquetFile(file, buffer_size=BLOCK_BYTES, pre_buffer=False)
    metadata = parquet_file.metadata
    row_count = 0
    for group_index in range(metadata.num_row_groups):
        group = metadata.row_group(group_index)
        batch_size = min(
            max(BLOCK_BYTES * group.num_rows // max(group.total_byte_size, 1), 1), BLOCK_ROW_COUNT
        )
        for batch in parquet_file.iter_batches(batch_size, [group_index], use_threads=False):
            row_count += batch.num_rows
            yield batch, row_count / metadata.num_rows


def _iter_arrow_batches(file: io.BufferedReader) -> Iterator[tuple[Any, float | None]]:
    if file.peek().startswith(_ARROW_FILE_MAGIC):
        reader = pyarrow.ipc.open_file(file)
        for index in range(reader.num_record_batches):
            yield reader.get_batch(index), (index + 1) / reader.num_record_batches
    else:
        for batch in pyarrow.ipc.open_stream(file):
            yield batch, None


def _read_batches(
    batches: Iterator[tuple[Any, float | None]], options: SourceOptions
) -> Iterator[PayloadBlock]:
    line = 1
    try:
        for batch, fraction_read in batches:
            names = batch.schema.names
            names[names.index(find_text_field(names, options.text_field))] = options.text_field
            # Python's datetime types cannot hold nanoseconds.
            columns = [
                column.cast(pyarrow.string())
                if pyarrow.types.is_temporal(column.type) and name != options.text_field
                else column
                for name, column in zip(names, batch.columns, strict=True)
            ]
            converted = pyarrow.RecordBatch.from_arrays(columns, names)
            for start in range(0, batch.num_rows, BLOCK_ROW_COUNT):
                rows = _convert_rows(converted.slice(start, BLOCK_ROW_COUNT))
                for block in encode_rows(enumerate(rows, line)):
                    block.fraction_read = fraction_read
                    yield block
                line += len(rows)
    except (InvalidRecordError, pyarrow.ArrowException) as error:
        raise InvalidFileError(line, str(error)) from None


def _convert_rows(batch: Any) -> list[dict[str, Any] | str]:
    """Return each row, or the reason to reject it."""
    try:
        columns = [column.to_pylist() for column in batch.columns]
    except (ValueError, OverflowError) as error:
        if batch.num_rows == 1:
            return [f"a value cannot be converted ({error})"]
        return [row for index in range(batch.num_rows) for row in _convert_rows(batch.slice(index, 1))]
    names = batch.schema.names
    return list(map(dict, map(zip, repeat(names), zip(*columns, strict=True))))
