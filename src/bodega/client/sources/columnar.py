"""Parquet and Arrow IPC (file and stream format). A record's line is its row number.

Dictionary, delta and run-length encodings make a file's size no bound on the size of its rows. So rows are
decoded in slices that start at one row and double while they stay within BLOCK_BYTES.
"""

import io
import mmap
from collections.abc import Callable, Iterator
from itertools import repeat
from typing import Any

import pyarrow
import pyarrow.parquet

from bodega.client.sources.identity import InvalidRecordError, find_field
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.payloads import BLOCK_BYTES, PayloadBlock
from bodega.client.sources.streams import InvalidFileError, RowEncoder

_ARROW_FILE_MAGIC = b"ARROW1"
_PARQUET_MAGIC = b"PAR1"
_MAX_SLICE_ROW_COUNT = 256  # Bounds the memory of the slice in which long rows follow short ones.


def read_columnar(
    file: io.BufferedReader, source_format: SourceFormat, options: SourceOptions
) -> Iterator[PayloadBlock]:
    reader = _ColumnarReader(file, options)
    slices = reader.iter_parquet() if source_format is SourceFormat.PARQUET else reader.iter_arrow()
    try:
        yield from reader.encode_slices(slices)
    except (InvalidRecordError, pyarrow.ArrowException, OSError) as error:
        raise InvalidFileError(reader.row_count + 1, str(error).strip()) from None


class _ColumnarReader:
    def __init__(self, file: io.BufferedReader, options: SourceOptions) -> None:
        self.row_count = 0
        self._file = file
        self._paths = options.field_paths
        self._slice_row_count = 1
        self._fraction_read: float | None = None
        self._names: list[str] = []
        self._selected_indexes: set[int] = set()
        self._target_types: dict[int, Any] = {}  # By column index.

    def iter_parquet(self) -> Iterator[Any]:
        # With `buffer_size` and without `pre_buffer`, memory use is independent of the row group size.
        parquet_file = pyarrow.parquet.ParquetFile(
            self._file, buffer_size=BLOCK_BYTES, pre_buffer=False, page_checksum_verification=True
        )
        metadata = parquet_file.metadata
        last_group = metadata.row_group(metadata.num_row_groups - 1) if metadata.num_row_groups else None
        has_pages = last_group is not None and last_group.num_columns
        last_offset = last_group.column(last_group.num_columns - 1).data_page_offset if has_pages else 0  # type: ignore[union-attr]
        self._check_single_file(last_offset, _PARQUET_MAGIC, pyarrow.parquet.read_metadata)
        self._adopt_schema(parquet_file.schema_arrow)
        for batch in parquet_file.iter_batches(1, use_threads=False):
            self._fraction_read = (self.row_count + batch.num_rows) / metadata.num_rows
            yield batch
            parquet_file.reader.set_batch_size(self._slice_row_count)  # Applies to the next batch.

    def iter_arrow(self) -> Iterator[Any]:
        for batch in self._iter_arrow_batches():
            start = 0
            while start < batch.num_rows:
                rows = batch.slice(start, self._slice_row_count)
                start += rows.num_rows
                yield rows

    def _iter_arrow_batches(self) -> Iterator[Any]:
        if self._file.peek().startswith(_ARROW_FILE_MAGIC):
            reader = pyarrow.ipc.open_file(self._file)
            if batch_count := reader.num_record_batches:
                reader.get_batch(batch_count - 1)
            last_offset = self._file.tell() if batch_count else 0
            self._check_single_file(last_offset, _ARROW_FILE_MAGIC, pyarrow.ipc.open_file)
            self._adopt_schema(reader.schema)
            for index in range(batch_count):
                self._fraction_read = (index + 1) / batch_count
                yield reader.get_batch(index)
            return
        if self._file.peek().startswith(b"FEA1"):
            raise InvalidRecordError("the file is Feather version 1; save it as version 2 or as Parquet")
        while True:  # A stream ends at its marker, and another may follow.
            stream = pyarrow.ipc.open_stream(self._file)
            self._adopt_schema(stream.schema)
            yield from stream
            if not self._file.peek():
                return

    def _check_single_file(
        self, last_data_offset: int, magic: bytes, read_footer: Callable[[Any], Any]
    ) -> None:
        """Of concatenated files, pyarrow applies the last one's footer to the first one's data."""
        with mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ) as content:
            junction = last_data_offset
            while (junction := content.find(2 * magic, junction + 1)) >= 0:
                try:
                    with pyarrow.memory_map(self._file.name) as file:
                        read_footer(pyarrow.BufferReader(file.read_buffer(junction + len(magic))))
                except (pyarrow.ArrowException, OSError):
                    continue  # No file ends here: the bytes are part of a value.
                raise InvalidRecordError(
                    "the file consists of several concatenated files; pass them separately"
                )

    def _adopt_schema(self, schema: Any) -> None:
        self._names, self._selected_indexes = schema.names, set()
        for path in self._paths:
            name, rest = find_field(schema.names, path)
            self._selected_indexes.add(index := schema.names.index(name))
            self._names[index] = path if rest is None else name
        self._target_types = {
            index: _replace_temporal_types(data_type)
            for index, data_type in enumerate(schema.types)
            if _has_temporal_type(data_type)
        }

    def encode_slices(self, slices: Iterator[Any]) -> Iterator[PayloadBlock]:
        encoder = RowEncoder()
        for rows in slices:
            start_byte_count = encoder.byte_count
            encoder.add_rows(enumerate(self._convert_rows(rows), self.row_count + 1))
            self.row_count += rows.num_rows
            fitting_count = BLOCK_BYTES * rows.num_rows // max(encoder.byte_count - start_byte_count, 1)
            self._slice_row_count = max(
                min(2 * self._slice_row_count, fitting_count, _MAX_SLICE_ROW_COUNT), 1
            )
            if encoder.byte_count >= BLOCK_BYTES:
                yield encoder.take_block(self._fraction_read)
        yield encoder.take_block(self._fraction_read)

    def _convert_rows(self, rows: Any) -> list[dict[str, Any] | str]:
        """Return each row, or the reason to reject it."""
        try:
            columns = list(map(self._convert_column, range(rows.num_columns), rows.columns))
        except (ValueError, OverflowError, KeyError) as error:
            if rows.num_rows == 1:
                return [f"a value cannot be converted ({error})"]
            return [row for index in range(rows.num_rows) for row in self._convert_rows(rows.slice(index, 1))]
        return list(map(dict, map(zip, repeat(self._names), zip(*columns, strict=True))))

    def _convert_column(self, index: int, column: Any) -> Any:
        if index in self._target_types:
            if _has_temporal_type(self._target_types[index]):
                return list(map(_convert_scalar, column))
            column = column.cast(self._target_types[index])
        if index in self._selected_indexes and pyarrow.types.is_nested(column.type):
            return column.to_pylist(maps_as_pydicts="strict")  # As the same record has it in JSON.
        return column.to_pylist()


def _is_temporal(data_type: Any) -> bool:
    return bool(pyarrow.types.is_temporal(data_type) and not pyarrow.types.is_interval(data_type))


def _has_temporal_type(data_type: Any) -> bool:
    if pyarrow.types.is_dictionary(data_type):
        return _has_temporal_type(data_type.value_type)
    child_types = (data_type.field(index).type for index in range(data_type.num_fields))
    return _is_temporal(data_type) or any(map(_has_temporal_type, child_types))


def _convert_scalar(scalar: Any) -> Any:
    """Convert value by value what pyarrow cannot cast: list views, unions and run-end encodings."""
    if not scalar.is_valid or not _has_temporal_type(scalar.type):
        return scalar.as_py()
    if _is_temporal(scalar.type):
        return scalar.cast(pyarrow.string()).as_py()
    if isinstance(scalar, pyarrow.StructScalar):
        return {name: _convert_scalar(value) for name, value in scalar.items()}
    if isinstance(scalar, pyarrow.ListScalar):
        return list(map(_convert_scalar, scalar.values))
    return _convert_scalar(scalar.value)


def _replace_temporal_types(data_type: Any) -> Any:
    """Replace them with strings at any depth: Python's types hold neither nanoseconds nor every year."""

    def replace_in_field(field: Any) -> Any:
        return field.with_type(_replace_temporal_types(field.type))

    types = pyarrow.types
    # pyarrow's cast from null to null gives a nested array the wrong length.
    if _is_temporal(data_type) or types.is_null(data_type):
        return pyarrow.string()
    if types.is_struct(data_type):
        return pyarrow.struct(map(replace_in_field, data_type))
    if types.is_map(data_type):
        key_field, item_field = map(replace_in_field, (data_type.key_field, data_type.item_field))
        return pyarrow.map_(key_field, item_field, data_type.keys_sorted)
    if types.is_list(data_type) or types.is_fixed_size_list(data_type):
        return pyarrow.list_(replace_in_field(data_type.value_field), getattr(data_type, "list_size", -1))
    if types.is_large_list(data_type):
        return pyarrow.large_list(replace_in_field(data_type.value_field))
    if types.is_dictionary(data_type):
        return pyarrow.dictionary(
            data_type.index_type, _replace_temporal_types(data_type.value_type), data_type.ordered
        )
    return data_type
