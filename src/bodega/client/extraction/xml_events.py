"""Parses untrusted XML as a stream. Expat opens no file or URL itself, and no declared entity is expanded."""

import html.entities
from collections.abc import Iterator
from typing import IO
from xml.parsers import expat

from bodega.client.sources.payloads import MAX_RECORD_BYTES

MAX_DEPTH = 256
MAX_NAMESPACE_LENGTH = 1024  # Expat copies it into each name.

Attributes = dict[str, str]
# A start tag is its name and its attributes, text is a string, and an end tag is None. The name of an element
# has no namespace, and that of an attribute is preceded by its namespace and a space, if it has one.
Event = tuple[str, Attributes] | str | None


class ExtractionError(Exception):
    """A file cannot be extracted. The caller adds its path to the message."""


class UnknownEntity(str):
    """A text event that is an error only if its text is needed. Its value is the error's message."""


def _check_entity(name: str, is_parameter_entity: bool, *_: object) -> None:
    """TEI P4 configures its DTD with parameter entities. Expat does not expand those by default."""
    if not is_parameter_entity:
        raise ExtractionError(f"it declares the entity {name!r}, and declared entities are never expanded")


def _check_namespace(_: str | None, uri: str | None) -> None:
    if len(uri or "") > MAX_NAMESPACE_LENGTH:
        raise ExtractionError(f"it has a namespace of over {MAX_NAMESPACE_LENGTH:,} characters")


def iter_events(stream: IO[bytes], chunk_bytes: int = 2**16) -> Iterator[Event]:
    events: list[Event] = []
    depth = 0

    def start_element(name: str, attributes: Attributes) -> None:
        nonlocal depth
        if (depth := depth + 1) > MAX_DEPTH:
            raise ExtractionError(f"its elements are nested over {MAX_DEPTH} deep")
        events.append((name.rpartition(" ")[2], attributes))

    def end_element(_: str) -> None:
        nonlocal depth
        depth -= 1
        events.append(None)

    def append_named_character(name: str, is_parameter_entity: bool) -> None:
        if (character := html.entities.html5.get(f"{name};")) is None:
            character = UnknownEntity(f"line {parser.CurrentLineNumber} has the unknown entity &{name};")
        events.append(character)

    parser = expat.ParserCreate(namespace_separator=" ")
    parser.buffer_text = True
    parser.specified_attributes = True  # A DTD's default value would be copied to each element.
    parser.StartNamespaceDeclHandler = _check_namespace
    parser.StartElementHandler = start_element
    parser.EndElementHandler = end_element
    parser.CharacterDataHandler = events.append
    parser.EntityDeclHandler = _check_entity
    parser.SkippedEntityHandler = append_named_character
    unparsed_bytes = 0
    while True:
        chunk = stream.read(chunk_bytes)
        try:
            parser.Parse(chunk, not chunk)
        except (expat.ExpatError, ValueError, LookupError) as error:  # The last two reject an encoding.
            raise ExtractionError(f"it cannot be parsed as XML: {error}") from error
        unparsed_bytes = 0 if events else unparsed_bytes + len(chunk)
        if unparsed_bytes > MAX_RECORD_BYTES:
            raise ExtractionError(f"it has a tag or a comment of over {MAX_RECORD_BYTES:,} bytes")
        yield from events
        events.clear()
        if not chunk:
            return


def iter_start_tags(stream: IO[bytes], chunk_bytes: int = 2**16) -> Iterator[tuple[str, Attributes]]:
    return (event for event in iter_events(stream, chunk_bytes) if isinstance(event, tuple))
