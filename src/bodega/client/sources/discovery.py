"""Expansion of paths, directories and globs into an ordered list of files."""

import glob
import logging
import os
import stat
from collections.abc import Iterable, Iterator

import msgspec
import xxhash

from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.protocol.errors import InputError

logger = logging.getLogger(__name__)

_COMPRESSIONS = {".gz": "gzip", ".gzip": "gzip", ".zst": "zstd", ".zstd": "zstd"}
_FORMATS = {
    ".jsonl": SourceFormat.JSON_LINES,
    ".ndjson": SourceFormat.JSON_LINES,
    ".json": SourceFormat.JSON_LINES,
    ".csv": SourceFormat.CSV,
    ".tsv": SourceFormat.TSV,
    ".parquet": SourceFormat.PARQUET,
    ".arrow": SourceFormat.ARROW,
    ".arrows": SourceFormat.ARROW,
    ".feather": SourceFormat.ARROW,
    ".txt": SourceFormat.TEXT_LINES,
}
_IGNORED_PREFIXES = (".", "~$", "__MACOSX", "_SUCCESS")  # Hidden, lock and marker files.
_DATASET_METADATA_NAMES = ("dataset_info.json", "dataset_dict.json", "state.json")  # Of `save_to_disk`.


class SourceFile(msgspec.Struct, frozen=True, gc=False):
    path: str
    format: SourceFormat
    compression: str | None
    byte_count: int
    change_time_ns: int
    # Of inode, size, mtime and ctime. Every write advances ctime, and no system call can set it.
    signature: int


def discover_files(
    patterns: Iterable[str | os.PathLike[str]], options: SourceOptions, excluded_directory: str | None
) -> list[SourceFile]:
    """Keep the order of `patterns`, sort within each, and list a file that is named twice once."""
    files: dict[str, SourceFile] = {}
    for pattern in [os.fspath(pattern) for pattern in patterns]:
        try:
            paths = list(_expand_pattern(os.path.expanduser(pattern), options, excluded_directory))
            if not paths:
                raise InputError(
                    f"source {pattern!r} has no file with one of the extensions {', '.join(_FORMATS)}; "
                    "pass --format to read other files"
                )
            for path in paths:
                files.setdefault(path, _describe_file(path, options))
        except OSError as error:
            raise InputError(f"cannot read source {error.filename}: {error.strerror}") from error
    return list(files.values())


def _expand_pattern(pattern: str, options: SourceOptions, excluded_directory: str | None) -> Iterator[str]:
    matches = [pattern] if os.path.lexists(pattern) else sorted(glob.glob(pattern, recursive=True))
    if not matches:
        raise InputError(
            f"source {pattern!r} does not exist and matches no file "
            "(in Python, strings are paths; pass record texts as bodega.Texts(texts))"
        )
    for path in map(os.path.abspath, matches):
        if os.path.isdir(path):
            yield from _walk_directory(path, options, excluded_directory)
        elif not (excluded_directory and path.startswith(excluded_directory + os.sep)):
            yield path


def _walk_directory(directory: str, options: SourceOptions, excluded_directory: str | None) -> Iterator[str]:
    if excluded_directory and (directory + os.sep).startswith(excluded_directory + os.sep):
        return
    with os.scandir(directory) as scan:
        entries = sorted(scan, key=lambda entry: entry.name)
    has_arrow_file = any(entry.name.endswith(".arrow") for entry in entries)
    ignored_names = []
    for entry in entries:
        if entry.name.startswith(_IGNORED_PREFIXES) or (
            has_arrow_file and entry.name in _DATASET_METADATA_NAMES
        ):
            continue
        if entry.name.endswith(".lock"):
            continue
        if entry.is_dir():
            if not (entry.is_symlink() and _is_ancestor(entry.path, directory)):
                yield from _walk_directory(entry.path, options, excluded_directory)
        elif options.format or _split_extensions(entry.name)[0] in _FORMATS:
            yield entry.path
        else:
            ignored_names.append(entry.name)
    if ignored_names:
        logger.warning(
            "ignoring %d files with unknown extensions in %s, such as %s; pass --format to read them",
            len(ignored_names),
            directory,
            ignored_names[0],
        )


def _is_ancestor(link: str, directory: str) -> bool:
    return (os.path.realpath(directory) + os.sep).startswith(os.path.realpath(link) + os.sep)


def _split_extensions(path: str) -> tuple[str, str | None]:
    """Return the format's extension and the compression."""
    stem, extension = os.path.splitext(path.lower())
    compression = _COMPRESSIONS.get(extension)
    return (os.path.splitext(stem)[1] if compression else extension), compression


def _describe_file(path: str, options: SourceOptions) -> SourceFile:
    extension, compression = _split_extensions(path)
    source_format = SourceFormat(options.format) if options.format else _FORMATS.get(extension)
    if source_format is None:
        raise InputError(f"{path} has an unknown extension; pass --format, one of {', '.join(SourceFormat)}")
    status = os.stat(path)
    if not stat.S_ISREG(status.st_mode):
        raise InputError(f"{path} is not a regular file; save piped input to a file first")
    identity = (
        source_format,
        compression,
        status.st_ino,
        status.st_size,
        status.st_mtime_ns,
        status.st_ctime_ns,
    )
    signature = xxhash.xxh3_64_intdigest(msgspec.json.encode(identity))
    return SourceFile(path, source_format, compression, status.st_size, status.st_ctime_ns, signature)
