"""Which texts are the same record. One Unicode table serves every Python version (docs/protocol.md)."""

from collections.abc import Iterable

import unicodedata2

from bodega.protocol.errors import TagKeyMismatchError
from bodega.protocol.run.manifest import MAX_IDENTITY_VERSION, Normalization, TagManifest

UNICODE_VERSION: str = unicodedata2.unidata_version

# Unicode's White_Space property. `str.isspace` also holds for the information separators, U+001C to U+001F.
_ASCII_WHITE_SPACE = " \t\n\v\f\r"
WHITE_SPACE = (
    f"{_ASCII_WHITE_SPACE}\x85\xa0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a"
    "\u2028\u2029\u202f\u205f\u3000"
)

_NFC_NORMALIZATIONS = frozenset([Normalization.EXACT, Normalization.PASSAGES])

# Its tag is pinned in the manifest. U+10EFD is a combining mark since Unicode 15, so older tables do
# not compose the "a" with U+0301. The rest tests a singleton, reordering and Hangul composition.
TEST_RECORD = "Bodega test record: a\U00010efd\u0301 \u212b q\u0307\u0323 \u1112\u1161\u11ab"
# For the other normalizations. Its ends also test two code points that only some libraries trim.
_WHITE_SPACE_TEST_RECORD = f"{WHITE_SPACE}\ufeff{TEST_RECORD}\r\na\rb{WHITE_SPACE}c\x1f{WHITE_SPACE}"


def normalize_text(text: str, normalization: Normalization = Normalization.EXACT) -> str:
    if not text.isascii():
        text = unicodedata2.normalize("NFC", text)
    if normalization in _NFC_NORMALIZATIONS:
        return text
    if normalization == Normalization.LINES:
        text = text.replace("\r\n", "\n").replace("\r", "\n") if "\r" in text else text
        return text.strip(WHITE_SPACE)
    # Several times faster than a regular expression or `str.split`. Each pass of the loop halves every run.
    for character in _ASCII_WHITE_SPACE[1:] if text.isascii() else WHITE_SPACE[1:]:
        text = text.replace(character, " ")
    while "  " in text:
        text = text.replace("  ", " ")
    return text.strip(" ")


def normalize_texts(texts: Iterable[str], normalization: Normalization = Normalization.EXACT) -> list[str]:
    """Apply `normalize_text`, without a call for the common case."""
    if normalization in _NFC_NORMALIZATIONS:
        return [text if text.isascii() else normalize_text(text) for text in texts]
    if normalization == Normalization.LINES:
        return [
            text.strip(_ASCII_WHITE_SPACE)
            if text.isascii() and "\r" not in text
            else normalize_text(text, normalization)
            for text in texts
        ]
    return [normalize_text(text, normalization) for text in texts]


def encode_test_record(normalization: Normalization) -> bytes:
    test_record = TEST_RECORD if normalization == Normalization.EXACT else _WHITE_SPACE_TEST_RECORD
    return normalize_text(test_record, normalization).encode()


def check_unicode_version(tag_manifest: TagManifest) -> None:
    if tag_manifest not in map(tag_manifest.replace_identity_version, range(1, MAX_IDENTITY_VERSION + 1)):
        raise TagKeyMismatchError(
            f"the run manifest has unicode_version={tag_manifest.unicode_version!r}, but this release knows "
            f"identity versions up to {MAX_IDENTITY_VERSION}; install the cluster's release of bodega"
        )
    if tag_manifest.unicode_table_version != UNICODE_VERSION:
        raise TagKeyMismatchError(
            f"the run manifest has unicode_version={tag_manifest.unicode_version!r}, but the installed "
            f"unicodedata2 has {UNICODE_VERSION!r}; install the bodega release that the cluster uses"
        )
