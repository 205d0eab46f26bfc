"""How a source is interpreted."""

import codecs
import enum
import io
from collections.abc import Sequence
from typing import ClassVar

import msgspec

from bodega.protocol.errors import InputError, check_argument_type

DEFAULT_TEXT_FIELD = "text"


class SourceFormat(enum.StrEnum):
    JSON = "json"  # JSON Lines, an array of objects, or indented objects.
    JSON_LINES = "jsonl"  # Read like `json`.
    CSV = "csv"
    TSV = "tsv"
    UNQUOTED_TSV = "tsv-unquoted"  # Quotation marks are text.
    PARQUET = "parquet"
    ARROW = "arrow"
    TEXT_LINES = "text"  # One record per line.
    TEXT_FILE = "text-file"  # One record per file.


JSON_FORMATS = (SourceFormat.JSON, SourceFormat.JSON_LINES)
COLUMNAR_FORMATS = (SourceFormat.PARQUET, SourceFormat.ARROW)
PLAIN_TEXT_FORMATS = (SourceFormat.TEXT_LINES, SourceFormat.TEXT_FILE)


class RecipeFields(msgspec.Struct, frozen=True):
    field_paths: tuple[str, ...]
    is_training: bool = False  # A query may select any fields.
    allows_serialized_messages: bool = False  # Set for a scorer, and in a query with `allow_other_fields`.


class SourceOptions(msgspec.Struct, frozen=True):
    text_field: str | Sequence[str] = DEFAULT_TEXT_FIELD  # Names or dotted paths.
    encoding: str = "utf-8"
    format: str | None = None  # A SourceFormat value; by default, each file's extension decides.
    skip_invalid: bool = False
    recipe: RecipeFields | None = None  # Set in a run that has a recipe.
    is_field_from_recipe: ClassVar[bool] = False  # Not a field, because the fields identify a tag cache.

    def __post_init__(self) -> None:
        check_argument_type("text_field", self.text_field, str, list, tuple)
        for path in self.field_paths:
            check_argument_type("text_field", path, str)
        if not self.field_paths or len(set(self.field_paths)) < len(self.field_paths):
            raise InputError(f"text_field={self.text_field!r} must name at least one field, and none twice")
        check_argument_type("encoding", self.encoding, str)
        if self.format is not None and self.format not in list(SourceFormat):
            raise InputError(f"format={self.format!r} is not one of {', '.join(SourceFormat)}")
        try:
            io.TextIOWrapper(io.BytesIO(), self.encoding)
        except LookupError as error:
            raise InputError(f"encoding={self.encoding!r} is not a known text encoding") from error

    @property
    def field_paths(self) -> tuple[str, ...]:
        return (self.text_field,) if isinstance(self.text_field, str) else tuple(self.text_field)

    @property
    def is_utf8(self) -> bool:
        return codecs.lookup(self.encoding).name in ("utf-8", "utf-8-sig")
