"""Collects the text of a document into paragraphs, with each note after the paragraph that it interrupts."""

import enum
import re
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from bodega.client.extraction.xml_events import Attributes, Event, ExtractionError, UnknownEntity
from bodega.client.sources.payloads import MAX_RECORD_BYTES

# XML cannot contain these characters, so they can mark positions in its text.
LINE_END = "\x01"  # Of a printed line. It becomes a space, unless it divides a word.
WORD_JOINER = "\x02"  # It removes the white space around it.
LINE_BREAK = "\x03"  # As between verses.
_KEPT_SPACES = str.maketrans(" \t\n", "\x04\x05\x06")
_RESTORED_SPACES = {LINE_BREAK: "\n", "\x04": " ", "\x05": "\t", "\x06": "\n"}

_MARK_RUN = re.compile(" ?[\x01-\x03][ \x01-\x03]*")
_HYPHENS = ("-", "\u2010", "\u2e17")
_SOFT_HYPHEN = "\u00ad"


class Paragraph(NamedTuple):
    text: str
    is_note: bool = False
    starts_document: bool = False  # It has no text then.


class Role(enum.Enum):
    """What an element does to its content."""

    INLINE = enum.auto()
    BLOCK = enum.auto()
    PREFORMATTED = enum.auto()
    DOCUMENT = enum.auto()
    NOTE = enum.auto()
    SKIPPED = enum.auto()
    CHOICE = enum.auto()  # Only its first child that is not skipped counts.


class Style(NamedTuple):
    role: Role
    prefix: str = ""  # It precedes the content, even if that is skipped.
    suffix: str = ""


INLINE = Style(Role.INLINE)
SPACED = Style(Role.INLINE, " ", " ")
LINE = Style(Role.INLINE, LINE_BREAK, LINE_BREAK)
BLOCK = Style(Role.BLOCK)
NOTE = Style(Role.NOTE)
SKIPPED = Style(Role.SKIPPED)


def index_styles(names_by_style: dict[Style, str]) -> dict[str, Style]:
    """Invert a table whose values are names of elements, separated by spaces."""
    return {name: style for style, names in names_by_style.items() for name in names.split()}


def _replace_mark_run(match: re.Match[str]) -> str:
    run = match[0]
    if LINE_BREAK in run:
        return LINE_BREAK
    if WORD_JOINER in run:
        return ""
    preceding = match.string[max(0, match.start() - 2) : match.start()]
    is_hyphenated = preceding.endswith(_HYPHENS) and preceding[0].isalpha()
    return "" if is_hyphenated else " "


class ParagraphBuffer:
    def __init__(self, is_note: bool = False) -> None:
        self._is_note = is_note
        self._parts: list[str] = []
        self._notes: list[Paragraph] = []
        self._length = 0

    def append_text(self, text: str) -> None:
        self._parts.append(text)
        self._add_length(len(text))

    def append_notes(self, notes: list[Paragraph]) -> None:
        self._notes += notes
        self._add_length(sum(len(note.text) for note in notes))

    def _add_length(self, length: int) -> None:
        self._length += length
        if self._length > MAX_RECORD_BYTES:
            raise ExtractionError(f"a paragraph and its notes have over {MAX_RECORD_BYTES:,} characters")

    def end_paragraph(self) -> list[Paragraph]:
        """Return the paragraph, unless it is blank, and its notes."""
        text = b" ".join("".join(self._parts).encode().split()).decode()  # Bytes keep a no-break space.
        if not text.isprintable():
            text = _MARK_RUN.sub(_replace_mark_run, text.replace(_SOFT_HYPHEN, WORD_JOINER)).strip(" ")
            for mark, space in _RESTORED_SPACES.items():
                text = text.replace(mark, space)
            text = text.strip("\n")
        paragraphs = [Paragraph(text, self._is_note), *self._notes] if text.strip() else self._notes
        self._parts, self._notes, self._length = [], [], 0
        return paragraphs


_BLOCK_ROLES = (Role.BLOCK, Role.PREFORMATTED, Role.DOCUMENT)


def iter_paragraphs(
    events: Iterable[Event], get_style: Callable[[str, Attributes], Style]
) -> Iterator[Paragraph]:
    styles = [BLOCK]  # Of the open elements.
    buffers = [ParagraphBuffer()]  # Of the main text, and of each open note.
    preformatted_depth = 0

    def end_paragraph() -> list[Paragraph]:
        paragraphs = buffers[-1].end_paragraph()
        if len(buffers) == 1:
            return paragraphs
        buffers[-2].append_notes(paragraphs)
        return []

    for event in events:
        parent = styles[-1]
        if isinstance(event, str):
            if parent.role is not Role.SKIPPED and parent.role is not Role.CHOICE:
                if isinstance(event, UnknownEntity):
                    raise ExtractionError(event)
                buffers[-1].append_text(event.translate(_KEPT_SPACES) if preformatted_depth else event)
        elif event is not None:
            style = SKIPPED if parent.role is Role.SKIPPED else get_style(*event)
            role = style.role
            if parent.role is Role.CHOICE and role is not Role.SKIPPED:
                styles[-1] = SKIPPED
            styles.append(style)
            if role in _BLOCK_ROLES:
                yield from end_paragraph()
                preformatted_depth += role is Role.PREFORMATTED
                if role is Role.DOCUMENT:
                    yield Paragraph("", starts_document=True)
            elif role is Role.NOTE:
                buffers.append(ParagraphBuffer(is_note=True))
            elif style.prefix:
                buffers[-1].append_text(style.prefix)
        elif styles.pop().role in _BLOCK_ROLES:
            preformatted_depth -= parent.role is Role.PREFORMATTED
            yield from end_paragraph()
        elif parent.role is Role.NOTE:
            end_paragraph()
            buffers.pop()
        elif parent.suffix:
            buffers[-1].append_text(parent.suffix)
    yield from end_paragraph()
