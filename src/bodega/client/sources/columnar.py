"""Parquet and Arrow IPC (file and stream format). A record's line is its row number.

Dictionary, delta and run-length encodings make a file's size no bound on the size of its rows. So rows are
decoded in slices that start at one row and double while they stay within BLOCK_BYTES.
"""

from collections.abc import Callable, Iterator
from itertools import repeat
from typing import Any

import msgspec
import pyarrow
import pyarrow.parquet

from bodega.client.sources.file_content import FileContent
from bodega.client.sources.identity import InvalidRecordError, LostSpellingError, encode_row, find_field
from bodega.client.sources.json_columns import decode_json_values, has_json_type
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.payloads import BLOCK_BYTES, PayloadBlock
from bodega.client.sources.recipe_rows import TEMPLATE_FIELDS, has_tagged_variables
from bodega.client.sources.spellings import SpellingCheck
from bodega.client.sources.streams import InvalidFileError, RowEncoder, rename_repeated_columns
from bodega.protocol.run.manifest import Normalization

_ARROW_FILE_MAGIC = b"ARROW1"
_PARQUET_MAGIC = b"PAR1"
_BINARY_TYPES = {
    pyarrow.string().id: pyarrow.binary(),
    pyarrow.large_string().id: pyarrow.large_binary(),
    pyarrow.string_view().id: pyarrow.binary_view(),
}
_UNPARSED_JSON_REASON = (
    "text_field selects values of the JSON type, and this run was created by a release that tagged them "
    "unparsed, so records that are done would be trained again; train the file in a new run, or convert it "
    "to JSON Lines if no member has trained it in this run"
)
_MISSING_MARKER_REASON = (
    "the stream has no end marker, so it may be truncated; if so, write it again; otherwise append the "
    r"marker to it or to a copy: printf '\377\377\377\377\0\0\0\0' >> FILE"
)
_END_MARKER_LENGTHS = (4, 8)  # Before and from Arrow 0.15.
_MAX_SLICE_ROW_COUNT = 256  # Bounds the memory of the slice in which long rows follow short ones.


def read_columnar(
    content: FileContent, options: SourceOptions, identity_version: int
) -> Iterator[PayloadBlock]:
    reader = _ColumnarReader(content, options, identity_version)
    is_parquet = content.source_file.format is SourceFormat.PARQUET
    slices = reader.iter_parquet() if is_parquet else reader.iter_arrow()
    try:
        yield from reader.encode_slices(slices)
    except (InvalidRecordError, pyarrow.ArrowException, OSError) as error:
        raise InvalidFileError(reader.row_count + 1, str(error).strip()) from None
    except (MemoryError, OverflowError):
        reason = "a length in the file is corrupt, or a record batch does not fit in memory"
        raise InvalidFileError(reader.row_count + 1, reason) from None


class _ColumnarReader:
    def __init__(self, content: FileContent, options: SourceOptions, identity_version: int) -> None:
        self.row_count = 0
        self._content = content
        self._file = content.file
        self._identity_version = identity_version
        self._paths = options.field_paths
        self._template_fields = TEMPLATE_FIELDS if options.recipe else ()
        self._has_tagged_variables = has_tagged_variables(options, identity_version)
        self._slice_row_count = 1
        self._fraction_read: float | None = None
        self._names: list[str] = []
        self._selected_indexes: set[int] = set()
        self._target_types: dict[int, Any] = {}  # By column index.
        self._json_types: dict[str, Any] = {}  # Of the columns that contain JSON, by name.
        self._spelling_check: SpellingCheck | None = None

    def iter_parquet(self) -> Iterator[Any]:
        # With `buffer_size` and without `pre_buffer`, memory use is independent of the row group size.
        parquet_file = pyarrow.parquet.ParquetFile(
            self._file,
            buffer_size=BLOCK_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
            arrow_extensions_enabled=True,
        )
        metadata = parquet_file.metadata
        self._check_single_file(_PARQUET_MAGIC, pyarrow.parquet.read_metadata)
        self._adopt_schema(parquet_file.schema_arrow)
        for batch in parquet_file.iter_batches(1, use_threads=False):
            self._fraction_read = (self.row_count + batch.num_rows) / max(metadata.num_rows, 1)
            yield batch
            parquet_file.reader.set_batch_size(self._slice_row_count)  # Applies to the next batch.
        if self.row_count != metadata.num_rows:
            raise InvalidRecordError(f"the file is corrupt: its footer declares {metadata.num_rows} rows")

    def iter_arrow(self) -> Iterator[Any]:
        for batch in self._iter_arrow_batches():
            _validate_batch(batch)
            start = 0
            while start < batch.num_rows:
                rows = batch.slice(start, self._slice_row_count)
                start += rows.num_rows
                yield rows

    def _iter_arrow_batches(self) -> Iterator[Any]:
        if self._file.peek().startswith(_ARROW_FILE_MAGIC):
            reader = pyarrow.ipc.open_file(self._file)
            batch_count = reader.num_record_batches
            self._check_single_file(_ARROW_FILE_MAGIC, pyarrow.ipc.open_file)
            self._adopt_schema(reader.schema)
            for index in range(batch_count):
                self._fraction_read = (index + 1) / batch_count
                yield reader.get_batch(index)
            return
        if self._file.peek().startswith(b"FEA1"):
            raise InvalidRecordError("the file is Feather version 1; save it as version 2 or as Parquet")
        file = self._content.open_stream()
        try:
            while True:  # A stream ends at its marker, and another may follow.
                stream = pyarrow.ipc.open_stream(file)
                self._adopt_schema(stream.schema)
                end_offset = file.tell()
                for batch in stream:
                    end_offset = file.tell()
                    yield batch
                if not file.peek():
                    has_marker = file.tell() - end_offset in _END_MARKER_LENGTHS
                    if not (has_marker or self._content.source_file.is_rescan or self._content.has_grown()):
                        raise InvalidRecordError(_MISSING_MARKER_REASON)
                    return
        except (pyarrow.ArrowException, OSError):
            if file.peek() or not self._content.has_grown():
                raise

    def _check_single_file(self, magic: bytes, read_footer: Callable[[Any], Any]) -> None:
        """Of concatenated files, pyarrow applies the last one's footer to the first one's data.

        The whole file is searched: asking pyarrow for a corrupt column chunk's offset aborts the process.
        """
        for junction in self._iter_offsets(2 * magic):
            try:
                with pyarrow.memory_map(self._file.name) as file:
                    read_footer(pyarrow.BufferReader(file.read_buffer(junction + len(magic))))
            except (pyarrow.ArrowException, OSError):
                continue  # No file ends here: the bytes are part of a value.
            raise InvalidRecordError("the file consists of several concatenated files; pass them separately")

    def _iter_offsets(self, pattern: bytes) -> Iterator[int]:
        stream, data = self._content.open_stream(is_lookahead=True), b""
        while chunk := stream.read(BLOCK_BYTES):
            data, index = data[1 - len(pattern) :] + chunk, -1
            while (index := data.find(pattern, index + 1)) >= 0:
                yield stream.tell() - len(data) + index

    def _adopt_schema(self, schema: Any) -> None:
        self._names, self._selected_indexes = schema.names, set()
        for path in [*self._paths, *(name for name in self._template_fields if name in self._names)]:
            name, rest = find_field(schema.names, path)
            self._selected_indexes.add(index := schema.names.index(name))
            if _has_variant_type(schema.types[index], rest):
                raise InvalidRecordError(
                    f"column {name!r} has the type VARIANT, whose encoding cannot be read; cast it to JSON"
                )
            self._names[index] = path if rest is None else name
        self._names = rename_repeated_columns(self._names)
        self._json_types = {
            name: data_type
            for name, data_type in zip(self._names, schema.types, strict=True)
            if has_json_type(data_type)
        }
        self._target_types = {
            index: _replace_leaf_types(data_type, _replace_temporal_type)
            for index, data_type in enumerate(schema.types)
            if _has_temporal_type(data_type)
        }
        if not self._content.source_file.is_dialect_declared:
            self._spelling_check = SpellingCheck(
                dict(zip(self._names, schema.types, strict=True)), self._paths, self._has_tagged_variables
            )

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
        converted_rows = self._join_columns(columns)
        if (
            self._spelling_check
            and (index := self._spelling_check.find_affected_row(converted_rows)) is not None
        ):
            name = self._content.source_file.format
            raise InvalidFileError(
                self.row_count + index + 1,
                f"{LostSpellingError()}; otherwise pass --format {name} for a file named *.{name}",
            )
        return converted_rows

    def _join_columns(self, columns: list[Any]) -> list[dict[str, Any] | str]:
        converted_rows = map(dict, map(zip, repeat(self._names), zip(*columns, strict=True)))
        return list(map(self._decode_json_columns, converted_rows) if self._json_types else converted_rows)

    def _decode_json_columns(self, row: dict[str, Any]) -> dict[str, Any] | str:
        try:
            decoded_row = row | {name: self._decode_json_column(name, row[name]) for name in self._json_types}
        except InvalidRecordError as error:
            return f"a value of the JSON type cannot be converted: {error}"
        if self._identity_version < 2:
            unparsed_identity = self._encode_identity(row)
            if unparsed_identity is not None and unparsed_identity != self._encode_identity(decoded_row):
                raise InvalidFileError(self.row_count + 1, _UNPARSED_JSON_REASON)
        return decoded_row

    def _decode_json_column(self, name: str, value: Any) -> Any:
        """A column that `text_field` does not select stays serialized if its value cannot be converted."""
        if self._names.index(name) in self._selected_indexes:
            return decode_json_values(value, self._json_types[name])
        try:
            decoded_value = decode_json_values(value, self._json_types[name])
            msgspec.msgpack.encode(decoded_value)  # Unlike JSON, it has no big integers or lone surrogates.
        except (InvalidRecordError, UnicodeEncodeError, OverflowError, RecursionError):
            return value
        return decoded_value

    def _encode_identity(self, row: dict[str, Any]) -> bytes | None:
        try:
            return encode_row(row, self._paths, Normalization.EXACT)
        except InvalidRecordError:
            return None

    def _convert_column(self, index: int, column: Any) -> Any:
        if index in self._target_types:
            if _has_temporal_type(self._target_types[index]):
                return list(map(_convert_scalar, column))
            column = column.cast(self._target_types[index])
        if index in self._selected_indexes and pyarrow.types.is_nested(column.type):
            return column.to_pylist(maps_as_pydicts="strict")  # As the same record has it in JSON.
        return column.to_pylist()


def _validate_batch(batch: Any) -> None:
    """The IPC reader trusts a file's offsets and indexes, and a corrupt one would crash the process."""
    batch.validate()
    for column in batch.columns:
        try:
            column.validate(full=True)
        except pyarrow.ArrowInvalid:
            # An invalid value, such as text that is not UTF-8, affects at most its own record.
            column.view(_replace_leaf_types(column.type, _get_binary_type)).validate(full=True)


def _get_binary_type(data_type: Any) -> Any:
    """Return a type with the same layout in which every value is valid."""
    if _is_temporal(data_type) or pyarrow.types.is_decimal(data_type):
        return pyarrow.binary(data_type.byte_width)
    return _BINARY_TYPES.get(data_type.id, data_type)


def _is_temporal(data_type: Any) -> bool:
    return bool(pyarrow.types.is_temporal(data_type) and not pyarrow.types.is_interval(data_type))


def _has_variant_type(data_type: Any, path: str | None = None) -> bool:
    """Whether `path` leads into or to a VARIANT, which pyarrow presents as the struct that stores it."""
    data_type = getattr(data_type, "storage_type", data_type)
    types = {field.name: field.type for field in map(data_type.field, range(data_type.num_fields))}
    other_names = types.keys() - {"metadata"}
    is_binary = types.get("metadata") in (pyarrow.binary(), pyarrow.large_binary(), pyarrow.binary_view())
    if is_binary and set() < other_names <= {"value", "typed_value"}:
        return True
    if path is not None and pyarrow.types.is_struct(data_type):
        try:
            name, rest = find_field(types, path)
        except InvalidRecordError:
            return False  # Each record reports it.
        return _has_variant_type(types[name], rest)
    rest = (path or "").partition(".")[2] or None  # After the index of a list.
    if pyarrow.types.is_map(data_type):
        return _has_variant_type(data_type.item_type, rest)
    return any(_has_variant_type(child_type, rest) for child_type in types.values())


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


def _replace_temporal_type(data_type: Any) -> Any:
    """Replace it with a string: Python's types hold neither nanoseconds nor every year."""
    # pyarrow's cast from null to null gives a nested array the wrong length.
    return pyarrow.string() if _is_temporal(data_type) or pyarrow.types.is_null(data_type) else data_type


def _replace_leaf_types(data_type: Any, replace_type: Callable[[Any], Any]) -> Any:
    def replace_in_field(field: Any) -> Any:
        return field.with_type(_replace_leaf_types(field.type, replace_type))

    types = pyarrow.types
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
            data_type.index_type, _replace_leaf_types(data_type.value_type, replace_type), data_type.ordered
        )
    return replace_type(data_type)
