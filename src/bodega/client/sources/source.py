"""The entry points: interpret a `source` argument, and iterate over its texts."""

import os
from collections.abc import Iterator, Mapping, Sequence, Sized
from pathlib import Path
from typing import Any, Protocol, TypeAlias

from bodega.client.sources.file_source import FileSource
from bodega.client.sources.globbing import normalize_path
from bodega.client.sources.identity import decode_identities
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import RecordSource, ScanProgress, SourcePosition
from bodega.client.sources.sequence_source import SequenceSource, Texts
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import IDENTITY_VERSION, Normalization


class RecordSequence(Protocol):
    """Mappings by index: a list of dicts, a Hugging Face `Dataset`, a map-style PyTorch dataset."""

    def __len__(self) -> int: ...

    def __getitem__(self, index: int, /) -> Mapping[str, Any]: ...


Source: TypeAlias = str | os.PathLike[str] | Sequence[str | os.PathLike[str]] | RecordSequence | Texts


def open_source(
    source: Source,
    options: SourceOptions,
    normalization: Normalization,
    state_root: Path | None = None,
    identity_version: int = IDENTITY_VERSION,
) -> RecordSource:
    """Directories and globs in `source` never match the client's own files under `state_root`."""
    value: Any = [source] if isinstance(source, str | os.PathLike) else source
    if isinstance(value, Mapping):
        raise InputError(
            f"source is a mapping with keys {list(value)[:10]}; pass one split or a list of records"
        )
    is_indexable = (
        isinstance(value, Sized) and hasattr(value, "__getitem__") and not hasattr(value, "columns")
    )
    if not (is_indexable or isinstance(value, Texts)):
        raise InputError(
            f"source has type {type(value).__name__}, expected paths or a sequence of records; "
            "convert it to a list of paths or of dicts, or save it to a file"
        )
    if isinstance(value, Sequence) and len(value) and isinstance(value[0], str | os.PathLike):
        if not all(isinstance(element, str | os.PathLike) for element in value):
            raise InputError("source mixes paths with records")
        root_path = normalize_path(os.fspath(state_root)) if state_root else None
        return FileSource(list(map(os.fspath, value)), options, normalization, root_path, identity_version)
    return SequenceSource(value, options, normalization, identity_version)


def iter_texts(
    source: Source, options: SourceOptions | None = None, normalization: str = Normalization.EXACT
) -> Iterator[str]:
    """Yield every record's normalized text in order, duplicates included, without tagging."""
    if normalization not in (names := [name for name in Normalization if name != Normalization.PASSAGES]):
        raise InputError(f"{normalization=} is not one of {', '.join(names)}")
    record_source = open_source(source, options or SourceOptions(), Normalization(normalization))
    for block in record_source.iter_blocks(SourcePosition(), ScanProgress()):
        yield from decode_identities(block.texts)
