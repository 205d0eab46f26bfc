"""Reads the pages of ALTO 1 to 4 files, in the reading order and with the hyphenation that they state."""

import dataclasses
import itertools
import re
from collections.abc import Iterable, Iterator
from typing import IO, NamedTuple

from bodega.client.extraction.paragraphs import LINE_END, WORD_JOINER, Paragraph, ParagraphBuffer, Role
from bodega.client.extraction.xml_events import Attributes, ExtractionError, iter_events

ROOT_NAME = "alto"
MAX_PAGE_ELEMENTS = 2**20

_BLOCK_NAMES = ("TextBlock", "ComposedBlock", "Illustration", "GraphicalElement")
_TAG_NAMES = ("LayoutTag", "StructureTag", "OtherTag")
# The names of margins, the types of blocks and the labels of tags, as `_get_role` folds them.
_SKIPPED_LABELS = (
    "topmargin bottommargin runningtitle runninghead pagenumber pageheader pagefooter catchword "
    "signaturemark runningtitlezone numberingzone quiremarkszone"
)
_NOTE_LABELS = (
    "leftmargin rightmargin innermargin outermargin footnote marginalia margintextzone illustration"
)
_ROLES = dict.fromkeys(_SKIPPED_LABELS.split(), Role.SKIPPED) | dict.fromkeys(_NOTE_LABELS.split(), Role.NOTE)
_OPENING_MARKS = "([\"'\u2018“„«"
_CLOSING_MARKS = ".,;:!?)]\"'\u2019”»"
_SENTENCE_END = re.compile(r"[.!?]\W*$")
_UNSPACED_CHARACTER = re.compile("[\u3000-\u30ff\u3400-\u9fff\uff00-\uffef]")  # Chinese and Japanese.


@dataclasses.dataclass(eq=False, slots=True)
class _Element:
    name: str
    attributes: Attributes
    children: list["_Element"] = dataclasses.field(default_factory=list)


class _Word(NamedTuple):
    rank: float  # In the reading order.
    role: Role
    block: _Element
    attributes: Attributes
    separator: str  # It follows the word.


def _get_role(label: str) -> Role | None:
    return _ROLES.get(re.sub("[^a-z]", "", label.partition(":")[0].lower()))


def _list_blocks(element: _Element) -> list[_Element]:
    """Return the blocks among the descendants, in the order of the file."""
    return [
        block
        for child in element.children
        if child.name != "TextLine"
        for block in [child] * (child.name in _BLOCK_NAMES) + _list_blocks(child)
    ]


def _follow_links(page: _Element) -> list[str]:
    """Return the blocks' IDs in the order of their IDNEXT. A chain stands where its first block does."""
    blocks = {block.attributes.get("ID", ""): block for block in _list_blocks(page)}
    targets = {block.attributes.get("IDNEXT") for block in blocks.values()} & blocks.keys()
    order: dict[str, None] = {}
    # The targets come last, so only those in a cycle start a chain.
    pending = sorted(blocks, key=targets.__contains__)[::-1] if targets else []
    while pending:
        if (block_id := pending.pop()) in blocks and block_id not in order:
            order[block_id] = None
            pending.append(blocks[block_id].attributes.get("IDNEXT", block_id))
            child_ids = [child.attributes.get("ID", "") for child in blocks[block_id].children]
            pending += [child_id for child_id in reversed(child_ids) if child_id not in targets]
    return list(order)


def _iter_words(
    parent: _Element, ranks: dict[str, int], tag_roles: dict[str, Role | None], inherited: _Word
) -> Iterator[_Word]:
    """An element without a rank or a role has that of its parent."""
    children = [child for child in parent.children if child.name != "Shape"]
    for element, following in zip(children, [*children[1:], None], strict=False):
        name, attributes = element.name, element.attributes
        rank = ranks.get(attributes.get("ID", ""), inherited.rank)
        if name == "String":
            separator = LINE_END if following is None else WORD_JOINER if following.name == "HYP" else " "
            yield _Word(rank, inherited.role, inherited.block, attributes, separator)
        elif element.children:
            roles = [tag_roles.get(tag_id) for tag_id in attributes.get("TAGREFS", "").split()]
            roles += [_get_role(attributes.get("TYPE", name))] * (name != "TextLine")
            role = next(filter(None, roles), inherited.role)
            block = element if name == "TextBlock" else inherited.block
            yield from _iter_words(element, ranks, tag_roles, _Word(rank, role, block, attributes, ""))


def _iter_pages(stream: IO[bytes]) -> Iterator[list[_Word]]:
    """Only one page is in memory at a time."""
    ranks: dict[str, int] = {}
    tag_roles: dict[str, Role | None] = {}
    open_elements: list[_Element] = []  # From the page downwards.
    element_count = 0
    for event in iter_events(stream):
        if isinstance(event, tuple):
            name, attributes = event
            if (element_count := element_count + 1) > MAX_PAGE_ELEMENTS:
                raise ExtractionError(f"a page has over {MAX_PAGE_ELEMENTS:,} elements")
            if open_elements or name == "Page":
                element = _Element(name, attributes)
                if open_elements and name != "SP":
                    open_elements[-1].children.append(element)
                open_elements.append(element)
            elif name == "ElementRef":  # Of the ReadingOrder, which precedes the pages.
                for element_id in attributes.get("REF", "").split():
                    ranks.setdefault(element_id, len(ranks))
            elif name in _TAG_NAMES:
                tag_roles[attributes.get("ID", "")] = _get_role(attributes.get("LABEL", ""))
        elif event is None and open_elements:
            page = open_elements.pop()
            if not open_elements:
                page_ranks = ranks or {block_id: rank for rank, block_id in enumerate(_follow_links(page))}
                words = _iter_words(
                    page, page_ranks, tag_roles, _Word(float("inf"), Role.INLINE, page, {}, "")
                )
                yield sorted(words, key=lambda word: word.rank)
                element_count = 0


def read_image_key(stream: IO[bytes]) -> tuple[str, str] | None:
    """Return the name of the file's source image, if it states one, and the index of its first page there."""
    image_name = ""
    for event, following in itertools.pairwise(iter_events(stream, chunk_bytes=4096)):
        if isinstance(event, tuple) and event[0] == "fileName" and isinstance(following, str):
            image_name = following.strip()
        elif isinstance(event, tuple) and event[0] == "Page":
            return (image_name, event[1].get("PHYSICAL_IMG_NR", "")) if image_name else None
    return None


class _Flow:
    """The main text or the notes of a volume. A word or a sentence may continue in the next block."""

    def __init__(self, is_note: bool) -> None:
        self.buffer = ParagraphBuffer(is_note)
        self._block: _Element | None = None
        self._last_text = self._separator = ""
        self._substitution: str | None = None  # The whole word, if its first part was the last one read.

    def append_words(self, words: Iterable[_Word]) -> list[Paragraph]:
        """Return the paragraphs that have ended."""
        paragraphs = []
        for word in words:
            text, part = word.attributes.get("CONTENT", ""), word.attributes.get("SUBS_TYPE")
            substitution, self._substitution = self._substitution, None
            if part == "HypPart2" and substitution:
                # Some producers leave the punctuation out of SUBS_CONTENT.
                text = text[len(text.rstrip(_CLOSING_MARKS)) :] * substitution[-1].isalnum()
                self._separator = ""
            elif word.block is not self._block and not self._is_continued_by(text):
                paragraphs += self.buffer.end_paragraph()
            elif _UNSPACED_CHARACTER.match(text) and _UNSPACED_CHARACTER.match(self._last_text[-1:]):
                self._separator = WORD_JOINER
            separator = word.separator
            if part == "HypPart1" and (substitution := word.attributes.get("SUBS_CONTENT")):
                opening = text[: len(text) - len(text.lstrip(_OPENING_MARKS))] * substitution[0].isalnum()
                text, separator, self._substitution = opening + substitution, " ", substitution
            elif (
                part == "HypPart1"
                or separator == WORD_JOINER
                or (separator == LINE_END and text.endswith("¬"))
            ):
                text, separator = text.rstrip("-¬\u00ad"), WORD_JOINER
            self.buffer.append_text(self._separator + text)
            self._block, self._separator, self._last_text = word.block, separator, text or self._last_text
        return paragraphs

    def _is_continued_by(self, text: str) -> bool:
        return self._separator == WORD_JOINER or (
            text[:1].islower() and not _SENTENCE_END.search(self._last_text[-8:])
        )


class Volume:
    """Consecutive ALTO files. A page's notes follow the paragraph that is open at its end."""

    def __init__(self) -> None:
        self._main_flow = _Flow(is_note=False)

    def iter_paragraphs(self, stream: IO[bytes]) -> Iterator[Paragraph]:
        for words in _iter_pages(stream):
            yield from self._main_flow.append_words(word for word in words if word.role is Role.INLINE)
            note_flow = _Flow(is_note=True)
            notes = note_flow.append_words(word for word in words if word.role is Role.NOTE)
            self._main_flow.buffer.append_notes(notes + note_flow.buffer.end_paragraph())

    def end_paragraph(self) -> list[Paragraph]:
        return self._main_flow.buffer.end_paragraph()
