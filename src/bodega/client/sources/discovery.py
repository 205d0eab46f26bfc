"""Expansion of paths, directories and globs into an ordered list of files."""

import errno
import glob
import os
import re
import stat
from collections.abc import Iterator
from pathlib import Path

import msgspec
import xxhash

from bodega.client.sources.compression import COMPRESSIONS
from bodega.client.sources.directory_layouts import (
    check_cached_revisions,
    check_declared_splits,
    check_enclosing_repositories,
    check_split_names,
    check_table_ancestors,
    select_data_names,
    select_declared_paths,
)
from bodega.client.sources.globbing import (
    check_link,
    is_link_loop,
    is_within,
    iter_glob_matches,
    normalize_path,
    split_glob,
)
from bodega.client.sources.options import JSON_FORMATS, SourceFormat, SourceOptions
from bodega.client.state_directory import TAG_CACHE_NAME
from bodega.protocol.errors import InputError

_FORMATS = {
    ".jsonl": SourceFormat.JSON_LINES,
    ".ndjson": SourceFormat.JSON_LINES,
    ".json": SourceFormat.JSON,
    ".csv": SourceFormat.CSV,
    ".tsv": SourceFormat.TSV,
    ".parquet": SourceFormat.PARQUET,
    ".arrow": SourceFormat.ARROW,
    ".arrows": SourceFormat.ARROW,
    ".feather": SourceFormat.ARROW,
    ".txt": SourceFormat.TEXT_LINES,
}
_ARCHIVE_EXTENSIONS = (".tar", ".tgz", ".tbz2", ".txz", ".zip", ".7z", ".rar")
# Formats whose text must be extracted first. Only `--format text-file` reads markup, as source code.
_MARKUP_KINDS = dict.fromkeys((".xml", ".tei", ".alto"), "XML") | dict.fromkeys(
    (".html", ".htm", ".xhtml", ".hocr"), "HTML"
)
_DOCUMENT_KINDS = {
    **_MARKUP_KINDS,
    **dict.fromkeys((".warc", ".wet", ".wat"), "WARC"),
    **{f".{kind.lower()}": kind for kind in ("EPUB", "PDF", "DOCX", "ODT", "RTF", "XLSX", "ODS")},
}
_TABLE_FORMATS = (SourceFormat.CSV, SourceFormat.TSV, SourceFormat.PARQUET, SourceFormat.ARROW)
EXTRACTION_REMEDY = "extract its text to JSON Lines or text files (`bodega extract` reads TEI, ALTO and EPUB)"
_URL = re.compile(r"[A-Za-z][A-Za-z\d+.-]*://")


class SourceFile(msgspec.Struct, frozen=True, gc=False):
    path: str
    format: SourceFormat
    compression: str | None
    byte_count: int
    change_time_ns: int
    signature: int | None  # See `compute_signature`. None if the file had changed when it was parsed.
    # `format` says how to read an ambiguous file only if the file's extension did not require it anyway.
    is_dialect_declared: bool = False
    has_siblings: bool = False  # The source has other files, for which `format` may have been meant.
    tail_digest: int | None = None  # See `add_tail_digest`.
    is_rescan: bool = False  # Its records are compared with tagged ones, which also detects a truncation.


def compute_signature(status: os.stat_result) -> int:
    """Every write advances ctime, and no system call can set it."""
    fields = (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
    return xxhash.xxh3_64_intdigest(b"%d %d %d %d" % fields)


def anchor_pattern(pattern: str) -> str:
    """Return an absolute path or glob that matches the same files."""
    pattern = os.path.expanduser(pattern)
    if os.path.isabs(pattern) or os.path.lexists(pattern):
        return str(Path(pattern).absolute())
    return os.path.join(glob.escape(os.getcwd()), pattern)


class FileFinder:
    """Directories and globs never match the client's own files under `state_root`."""

    def __init__(self, options: SourceOptions, state_root: str | None, has_passages: bool = False) -> None:
        """With `has_passages`, a .txt file is one record by default."""
        self._formats = _FORMATS | {".txt": SourceFormat.TEXT_FILE} if has_passages else _FORMATS
        self.warnings: list[str] = []
        self._options = options
        self._state_root = state_root
        self._data_names: dict[str, frozenset[str]] = {}  # By directory that a glob has passed through.

    def find_files(self, pattern: str) -> list[SourceFile]:
        """Return the files in name order."""
        warning_count = len(self.warnings)
        try:
            files = list(map(self._describe_file, self._expand_pattern(os.path.expanduser(pattern))))
        except OSError as error:
            raise InputError(f"cannot read source {error.filename}: {error.strerror}") from error
        if not files:
            raise InputError(
                f"source {pattern!r} has no data file with one of the extensions {', '.join(_FORMATS)}; "
                + (
                    self.warnings[-1]
                    if len(self.warnings) > warning_count
                    else "pass --format for other text files"
                )
            )
        return files

    def _expand_pattern(self, pattern: str) -> Iterator[str]:
        is_literal = os.path.lexists(pattern)
        root, components = (normalize_path(pattern), []) if is_literal else split_glob(pattern)
        has_excluded_path = False

        def is_included(path: str) -> bool:
            nonlocal has_excluded_path
            is_excluded = self._is_state_path(path, root) or not self._is_data_path(path, root)
            has_excluded_path |= is_excluded
            return not is_excluded

        try:
            matches = sorted(set(iter_glob_matches(root, components, is_included))) if pattern else []
        except (OSError, ValueError) as error:
            if isinstance(error, OSError) and error.errno != errno.ENAMETOOLONG:
                raise
            matches = []  # A record's text, passed as a path, may be too long or contain NUL.
        if not matches and (url := _URL.match(pattern)):  # The rest of a URL may hold a password.
            raise InputError(
                f"source {url[0]}... is a URL, but only local files are read; download or mount it"
            )
        if not matches:
            raise InputError(
                f"source {pattern!r} does not exist and matches no {'data ' * has_excluded_path}file "
                "(in Python, strings are paths; pass record texts as bodega.Texts(texts))"
            )
        paths: list[str] = []
        for path in matches:
            paths += self._walk_directory(path, root) if os.path.isdir(path) else [path]
        check_cached_revisions(paths)
        paths = select_declared_paths(pattern, root, paths, self.warnings)
        if os.path.isdir(root):  # Any directory below it may be a link into a table.
            check_table_ancestors({root, *map(os.path.dirname, paths)})
        split_paths = list(map(self._get_split_part, paths))
        check_split_names(root if is_literal else pattern, root, split_paths)
        check_enclosing_repositories(pattern, root, paths)
        if not is_literal:
            check_declared_splits(pattern, root, split_paths)
        yield from paths

    def _get_split_part(self, relative_path: str) -> str:
        """With one record per file, a file's name is a title, which says nothing about a split."""
        is_document = self._options.format == SourceFormat.TEXT_FILE
        return os.path.join(os.path.dirname(relative_path), "") if is_document else relative_path

    def _is_state_path(self, path: str, root: str) -> bool:
        if self._state_root is None or not is_within(path, self._state_root):
            return False
        is_source_in_state_root = is_within(root, self._state_root)
        return not is_source_in_state_root or TAG_CACHE_NAME in path[len(self._state_root) :].split(os.sep)

    def _is_data_path(self, path: str, root: str) -> bool:
        """Apply the rules for a directory's entries to each component that a wildcard has matched."""
        directory, name = os.path.split(path)
        if len(path) <= len(root):
            return True
        if not self._is_data_path(directory, root):
            return False
        if directory not in self._data_names:
            names = os.listdir(directory)
            selected_names = select_data_names(directory, names, self.warnings, is_whole=False)
            hidden_names = [name for name in names if name.startswith(".")]  # Only a literal dot matches.
            self._data_names[directory] = frozenset([*selected_names, *hidden_names])
        return name in self._data_names[directory]

    def _walk_directory(self, directory: str, root: str) -> Iterator[str]:
        with os.scandir(directory) as scan:
            entries = {entry.name: entry for entry in scan}
        ignored_names = []
        for name in select_data_names(directory, sorted(entries), self.warnings, is_whole=True):
            entry = entries[name]
            if entry.is_symlink():
                check_link(entry.path)
            if entry.is_dir():
                if not is_link_loop(entry.path) and not self._is_state_path(entry.path, root):
                    yield from self._walk_directory(entry.path, root)
            elif self._options.format or _split_extensions(name)[0] in _FORMATS:
                yield entry.path
            else:
                ignored_names.append(name)
        if ignored_names:
            self.warnings.append(
                f"ignoring {len(ignored_names)} files with unknown extensions in {directory}, "
                f"such as {ignored_names[0]}, which {_explain_extension(ignored_names[0])}"
            )

    def _describe_file(self, path: str) -> SourceFile:
        extension, compression = _split_extensions(path)
        is_source_code = extension in _MARKUP_KINDS and self._options.format == SourceFormat.TEXT_FILE
        is_document = extension in _DOCUMENT_KINDS and not is_source_code
        source_format = self._options.format or self._formats.get(extension)
        if source_format is None or is_document or extension in _ARCHIVE_EXTENSIONS:
            raise InputError(f"{path} {_explain_extension(path)}")
        status = os.stat(path)
        if not stat.S_ISREG(status.st_mode):
            raise InputError(f"{path} is not a regular file; save piped input to a file first")
        signature = compute_signature(status)
        is_declared = bool(self._options.format) and _FORMATS.get(extension) in _TABLE_FORMATS
        is_declared |= self._options.format == _FORMATS.get(extension) == SourceFormat.TEXT_LINES
        is_declared |= self._options.format in JSON_FORMATS and _FORMATS.get(extension) in JSON_FORMATS
        return SourceFile(
            path,
            SourceFormat(source_format),
            compression,
            status.st_size,
            status.st_ctime_ns,
            signature,
            is_declared,
        )


def get_extension_format(path: str) -> SourceFormat | None:
    return _FORMATS.get(_split_extensions(path)[0])


def _explain_extension(path: str) -> str:
    """Say why the file is not read, and what to do."""
    extension, _ = _split_extensions(path)
    if extension in _ARCHIVE_EXTENSIONS:
        return f"is a {extension[1:]} archive; extract it and pass its directory"
    if extension in _DOCUMENT_KINDS:
        return f"is {_DOCUMENT_KINDS[extension]}; {EXTRACTION_REMEDY}"
    return f"has an unknown extension; pass --format if it is one of {', '.join(SourceFormat)}"


def _split_extensions(path: str) -> tuple[str, str | None]:
    """Return the format's extension and the compression."""
    stem, extension = os.path.splitext(path.lower())
    compression = COMPRESSIONS.get(extension)
    return (os.path.splitext(stem)[1] if compression else extension), compression
