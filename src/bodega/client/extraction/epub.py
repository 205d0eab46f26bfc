"""Reads the content documents of an EPUB 2 or 3 file, in the order of its spine."""

import contextlib
import itertools
import posixpath
import urllib.parse
import zipfile
import zlib
from collections.abc import Iterator
from typing import IO

from bodega.client.extraction import paragraphs
from bodega.client.extraction.paragraphs import Paragraph, Role, Style
from bodega.client.extraction.xml_events import Attributes, ExtractionError, iter_events, iter_start_tags

MAX_DECOMPRESSED_BYTES = 256 * 2**20  # Of all entries that are read, which excludes images and fonts.
MAX_PACKAGE_ITEMS = 2**17

_ENCRYPTION_PATH = "META-INF/encryption.xml"
_STYLES = paragraphs.index_styles(
    {
        paragraphs.BLOCK: "address article aside blockquote body caption center div dl figcaption "
        "figure footer h1 h2 h3 h4 h5 h6 header hr main ol p section table ul",
        Style(Role.PREFORMATTED): "pre",
        paragraphs.LINE: "br dd dt li text tr",
        paragraphs.NOTE: "svg",
        paragraphs.SPACED: "td th",
        paragraphs.SKIPPED: "annotation annotation-xml audio case defs desc head metadata nav rp rt script "
        "style template video",
    }
)
# The values of `epub:type`, and of `role` without its prefix `doc-`.
_SEMANTIC_STYLES = paragraphs.index_styles(
    {
        paragraphs.NOTE: "endnote endnotes footnote footnotes note rearnote rearnotes",
        paragraphs.SKIPPED: "backlink noteref pagebreak pagefooter pageheader toc",
    }
)


def _get_style(name: str, attributes: Attributes) -> Style:
    if attributes:
        types = f"{attributes.get('http://www.idpf.org/2007/ops type', '')} {attributes.get('role', '')}"
        for semantic_type in types.replace("doc-", "").split():
            if style := _SEMANTIC_STYLES.get(semantic_type):
                return style
    return _STYLES.get(name, paragraphs.INLINE)


class _Container:
    def __init__(self, archive: zipfile.ZipFile) -> None:
        self._archive = archive
        self._decompressed_bytes = 0

    @contextlib.contextmanager
    def open_entry(self, path: str) -> Iterator[IO[bytes]]:
        """`zipfile` ends an entry at its stated size, so the stated sizes bound the decompression."""
        try:
            entry = self._archive.getinfo(path)
        except KeyError:
            raise ExtractionError(f"it lacks the entry {path!r}") from None
        self._decompressed_bytes += entry.file_size
        if self._decompressed_bytes > MAX_DECOMPRESSED_BYTES:
            raise ExtractionError(f"its text has over {MAX_DECOMPRESSED_BYTES:,} bytes after decompression")
        # `zipfile` does not bound the output of a read for the other methods, which EPUB forbids.
        if entry.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED) or entry.flag_bits & 1:
            raise ExtractionError(f"its entry {path!r} has a password, or a compression other than Deflate")
        try:
            with self._archive.open(entry) as stream:
                yield stream
        except ExtractionError as error:
            raise ExtractionError(f"in its entry {path!r}, {error}") from error

    def list_elements(self, path: str, *names: str) -> list[tuple[str, Attributes]]:
        with self.open_entry(path) as stream:
            tags = (tag for tag in iter_start_tags(stream) if tag[0] in names)
            elements = list(itertools.islice(tags, MAX_PACKAGE_ITEMS + 1))
            if len(elements) > MAX_PACKAGE_ITEMS:
                raise ExtractionError(f"it lists over {MAX_PACKAGE_ITEMS:,} items")
            return elements

    def list_content_paths(self) -> list[str]:
        if not (root_files := self.list_elements("META-INF/container.xml", "rootfile")):
            raise ExtractionError("its META-INF/container.xml has no rootfile")
        package_path = urllib.parse.unquote(root_files[0][1].get("full-path", ""))
        elements = self.list_elements(package_path, "item", "itemref")
        items = {attributes.get("id"): attributes for name, attributes in elements if name == "item"}
        paths = []
        for item_id in (attributes.get("idref") for name, attributes in elements if name == "itemref"):
            if (item := items.get(item_id)) is None:
                raise ExtractionError(f"its spine refers to the item {item_id!r}, which its manifest lacks")
            if not item.get("media-type", "").startswith("image/"):
                path = posixpath.join(
                    posixpath.dirname(package_path), urllib.parse.unquote(item.get("href", ""))
                )
                paths.append(posixpath.normpath(path))
        if _ENCRYPTION_PATH in self._archive.namelist():  # It may list only obfuscated fonts.
            references = self.list_elements(_ENCRYPTION_PATH, "CipherReference")
            if {urllib.parse.unquote(attributes.get("URI", "")) for _, attributes in references} & set(paths):
                raise ExtractionError("its text is encrypted (DRM)")
        return list(dict.fromkeys(paths))


def iter_epub_paragraphs(stream: IO[bytes]) -> Iterator[Paragraph]:
    try:
        with zipfile.ZipFile(stream) as archive:
            container = _Container(archive)
            for path in container.list_content_paths():
                with container.open_entry(path) as entry:
                    yield from paragraphs.iter_paragraphs(iter_events(entry), _get_style)
    except (zipfile.BadZipFile, zlib.error, EOFError, NotImplementedError, UnicodeDecodeError) as error:
        raise ExtractionError(f"it cannot be read as a zip archive: {error}") from error
