"""Reads the edited text of TEI P4 and P5 files: corrections, expansions and the main reading."""

from collections.abc import Iterator
from typing import IO

from bodega.client.extraction import paragraphs
from bodega.client.extraction.paragraphs import LINE_END, WORD_JOINER, Paragraph, Role, Style
from bodega.client.extraction.xml_events import Attributes, Event, iter_events

ROOT_NAMES = ("TEI", "TEI.2", "teiCorpus", "teiCorpus.2")

_STYLES = paragraphs.index_styles(
    {
        Style(Role.DOCUMENT): "TEI TEI.2",
        paragraphs.BLOCK: "ab argument back body byline castList closer dateline div div0 div1 div2 div3 "
        "div4 div5 div6 div7 docImprint entry epigraph figDesc front head lg list listBibl opener p "
        "postscript sp table text titlePage titlePart trailer u",
        paragraphs.LINE: "addrLine castItem item l row salute signed speaker",
        paragraphs.SPACED: "cell docAuthor docDate docEdition label space stage",
        paragraphs.NOTE: "figure note",
        Style(Role.CHOICE): "app choice rdgGrp",
        Style(Role.SKIPPED, "…"): "gap",
        paragraphs.SKIPPED: "binaryObject del desc facsimile fs fw index interpGrp metamark "
        "rt sourceDoc spanGrp standOff teiHeader wit witDetail",
    }
)
_SOURCE_FORMS = ("abbr", "am", "orig", "sic")  # In a choice, they yield to the editor's form.
_NOTE_REFERENCE_TYPES = ("note", "noteanchor", "noteref", "footnote", "endnote")


def _get_style(name: str, attributes: Attributes) -> Style:
    if name in ("lb", "pb", "cb"):
        return Style(Role.SKIPPED, WORD_JOINER if attributes.get("break") == "no" else LINE_END)
    if name == "g" and attributes.get("ref") in ("char:EOLhyphen", "char:EOLunhyphen"):
        return Style(Role.SKIPPED, WORD_JOINER)  # The Text Creation Partnership divides words with these.
    if name == "ref" and attributes.get("type", "").lower() in _NOTE_REFERENCE_TYPES:
        return paragraphs.SKIPPED
    if name.startswith("div") and attributes.get("type") in ("notes", "footnotes", "endnotes"):
        return paragraphs.NOTE
    if join := attributes.get("join"):
        return Style(
            Role.INLINE, WORD_JOINER * (join in ("left", "both")), WORD_JOINER * (join in ("right", "both"))
        )
    return _STYLES.get(name, paragraphs.INLINE)


def _delete_source_forms(events: Iterator[Event]) -> Iterator[Event]:
    """Rename the source's form in each choice to `del`. Outside a choice it is the only form, and stays."""
    names = [""]
    for event in events:
        if event is None:
            names.pop()
        elif isinstance(event, tuple):
            if names[-1] == "choice" and event[0] in _SOURCE_FORMS:
                event = ("del", {})
            names.append(event[0])
        yield event


def iter_tei_paragraphs(stream: IO[bytes]) -> Iterator[Paragraph]:
    return paragraphs.iter_paragraphs(_delete_source_forms(iter_events(stream)), _get_style)
