"""Finds the files to extract, and writes their text as JSON Lines.

A *work* is one TEI or EPUB file, or the ALTO files of one directory, which are the pages of a volume.
"""

import contextlib
import dataclasses
import enum
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, NamedTuple

import msgspec

from bodega.client.extraction import alto, epub, tei
from bodega.client.extraction.paragraphs import Paragraph
from bodega.client.extraction.xml_events import ExtractionError, iter_start_tags
from bodega.client.sources.globbing import iter_glob_matches
from bodega.client.sources.payloads import MAX_RECORD_BYTES
from bodega.protocol.errors import InputError
from bodega.runtime.paths import is_directory, is_regular_file

_EXTENSIONS = (".xml", ".tei", ".alto", ".epub")
# The rest of a record's limit is left for its other field, and for the expansion by NFC.
MAX_TEXT_BYTES = MAX_RECORD_BYTES // 4


class Kind(enum.Enum):
    TEI = enum.auto()
    ALTO = enum.auto()
    EPUB = enum.auto()


class Work(NamedTuple):
    kind: Kind
    paths: list[Path]

    @property
    def name(self) -> str:
        """A path that is not UTF-8 is escaped."""
        path = self.paths[0] if len(self.paths) == 1 else self.paths[0].parent
        return os.fsencode(path).decode(errors="backslashreplace")


@dataclasses.dataclass
class ExtractionReport:
    file_count: int = 0
    record_count: int = 0
    ignored_paths: list[str] = dataclasses.field(default_factory=list)  # Other files of the directories.
    empty_works: list[str] = dataclasses.field(default_factory=list)
    repeated_pages: list[tuple[str, str]] = dataclasses.field(
        default_factory=list
    )  # ALTO files of one image.
    errors: list[str] = dataclasses.field(default_factory=list)  # Of the skipped files.


@contextlib.contextmanager
def _open_file(path: Path) -> Iterator[IO[bytes]]:
    try:
        with path.open("rb") as stream:
            yield stream
    except (ExtractionError, OSError) as error:
        raise InputError(f"cannot extract {path}: {getattr(error, 'strerror', None) or error}") from error


def _detect_kind(path: Path) -> Kind | None:
    with _open_file(path) as stream:
        if path.suffix.lower() == ".epub":
            return Kind.EPUB
        root_name, _ = next(iter_start_tags(stream, chunk_bytes=1024))
    return Kind.TEI if root_name in tei.ROOT_NAMES else Kind.ALTO if root_name == alto.ROOT_NAME else None


def _split_numbers(path: str) -> list[str | int]:
    """As a sort key, this puts page 9 before page 10."""
    return [int(part) if index % 2 else part for index, part in enumerate(re.split("([0-9]+)", path))]


def _iter_work_paragraphs(work: Work) -> Iterator[Paragraph]:
    volume = alto.Volume()
    read_file = {
        Kind.TEI: tei.iter_tei_paragraphs,
        Kind.EPUB: epub.iter_epub_paragraphs,
        Kind.ALTO: volume.iter_paragraphs,
    }[work.kind]
    for path in work.paths:
        with _open_file(path) as stream:
            yield from read_file(stream)
    yield from volume.end_paragraph()


def _iter_repeated_pages(work: Work) -> Iterator[tuple[str, str]]:
    """A directory may have two transcriptions of each page. Only the user knows which one to keep."""
    first_paths: dict[tuple[str, str], Path] = {}
    for path in work.paths if work.kind is Kind.ALTO else ():
        with _open_file(path) as stream:
            key = alto.read_image_key(stream)
        if key and (first_path := first_paths.setdefault(key, path)) != path:
            yield str(first_path), str(path)


def _join_documents(paragraphs: Iterable[Paragraph]) -> Iterator[str]:
    """A document of over MAX_TEXT_BYTES is divided between two paragraphs."""
    texts: list[str] = []
    byte_count = 0
    for paragraph in paragraphs:
        paragraph_bytes = len(paragraph.text.encode()) + 2
        if texts and (paragraph.starts_document or byte_count + paragraph_bytes > MAX_TEXT_BYTES):
            yield "\n\n".join(texts)
            texts, byte_count = [], 0
        if paragraph.text:
            texts.append(paragraph.text)
            byte_count += paragraph_bytes
    if texts:
        yield "\n\n".join(texts)


@dataclasses.dataclass
class Extractor:
    splits_paragraphs: bool
    keeps_notes: bool
    skips_invalid: bool
    report: ExtractionReport = dataclasses.field(default_factory=ExtractionReport)

    @contextlib.contextmanager
    def _record_error(self) -> Iterator[None]:
        try:
            yield
        except InputError as error:
            if not self.skips_invalid:
                raise InputError(f"{error}; pass --skip-invalid to continue without it") from error
            self.report.errors.append(str(error))

    def find_works(self, paths: Sequence[Path]) -> list[Work]:
        """Other files in a directory, such as images and METS, are ignored, but one in `paths` is invalid."""
        works: dict[tuple[Kind, Path], Work] = {}
        found_paths = set()
        for root in paths:
            names = (
                iter_glob_matches(str(root), ["**"], lambda _: True) if is_directory(root) else [str(root)]
            )
            for path in map(Path, sorted(names, key=_split_numbers)):
                if is_directory(path) or (real_path := path.resolve()) in found_paths:
                    continue
                found_paths.add(real_path)
                with self._record_error():
                    is_candidate = is_regular_file(path) and (
                        path == root or path.suffix.lower() in _EXTENSIONS
                    )
                    if is_candidate and (kind := _detect_kind(path)):
                        key = (kind, path.parent if kind is Kind.ALTO else path)
                        works.setdefault(key, Work(kind, [])).paths.append(path)
                    elif path == root:
                        raise InputError(f"cannot extract {path}: it is not a TEI, ALTO or EPUB file")
                    else:
                        self.report.ignored_paths.append(str(path))
        for work in works.values():
            work.paths.sort(key=lambda path: _split_numbers(path.name))
        return list(works.values())

    def write_work(self, work: Work, output: IO[bytes]) -> None:
        """An invalid work leaves nothing in `output`."""
        paragraphs = (item for item in _iter_work_paragraphs(work) if self.keeps_notes or not item.is_note)
        texts = (
            (item.text for item in paragraphs if item.text)
            if self.splits_paragraphs
            else _join_documents(paragraphs)
        )
        end_offset, name, record_count = output.tell(), work.name, 0
        with self._record_error():
            for text in texts:
                if len(line := msgspec.json.encode({"text": text, "source": name})) > MAX_RECORD_BYTES:
                    raise InputError(
                        f"cannot extract {name}: a paragraph has over {MAX_RECORD_BYTES:,} bytes"
                    )
                output.write(line + b"\n")
                record_count += 1
            self.report.repeated_pages += _iter_repeated_pages(work)
            end_offset = output.tell()
            self.report.file_count += len(work.paths)
            self.report.record_count += record_count
            if not record_count:
                self.report.empty_works.append(name)
        output.truncate(output.seek(end_offset))
