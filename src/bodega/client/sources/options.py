"""How a source is interpreted."""

import codecs
import enum
import io

import msgspec

from bodega.protocol.errors import InputError, check_argument_type


class SourceFormat(enum.StrEnum):
    JSON_LINES = "jsonl"
    CSV = "csv"
    TSV = "tsv"
    UNQUOTED_TSV = "tsv-unquoted"  # Quotation marks are text.
    PARQUET = "parquet"
    ARROW = "arrow"
    TEXT_LINES = "text"  # One record per line.
    TEXT_FILE = "text-file"  # One record per file.


class SourceOptions(msgspec.Struct, frozen=True):
    text_field: str = "text"
    encoding: str = "utf-8"
    format: str | None = None  # A SourceFormat value; by default, each file's extension decides.
    skip_invalid: bool = False

    def __post_init__(self) -> None:
        check_argument_type("text_field", self.text_field, str)
        check_argument_type("encoding", self.encoding, str)
        if self.format is not None and self.format not in list(SourceFormat):
            raise InputError(f"format={self.format!r} is not one of {', '.join(SourceFormat)}")
        try:
            io.TextIOWrapper(io.BytesIO(), self.encoding)
        except LookupError as error:
            raise InputError(f"encoding={self.encoding!r} is not a known text encoding") from error

    @property
    def is_utf8(self) -> bool:
        return codecs.lookup(self.encoding).name in ("utf-8", "utf-8-sig")
