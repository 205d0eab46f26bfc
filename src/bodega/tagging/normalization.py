"""Record identity: the text after NFC, with one Unicode table on every Python version."""

import unicodedata2

from bodega.protocol.errors import TagKeyMismatchError
from bodega.protocol.manifest import TagManifest

UNICODE_VERSION: str = unicodedata2.unidata_version

# Its tag is pinned in the manifest. U+10EFD is a combining mark since Unicode 15, so older tables do
# not compose the "a" with U+0301. The rest tests a singleton, reordering and Hangul composition.
TEST_RECORD = "Bodega test record: a\U00010efd\u0301 \u212b q\u0307\u0323 \u1112\u1161\u11ab"


def normalize_text(text: str) -> str:
    if text.isascii():
        return text
    normalized_text: str = unicodedata2.normalize("NFC", text)
    return normalized_text


def encode_test_record() -> bytes:
    return normalize_text(TEST_RECORD).encode()


def check_unicode_version(tag_manifest: TagManifest) -> None:
    if tag_manifest.unicode_version != UNICODE_VERSION:
        raise TagKeyMismatchError(
            f"the run manifest has unicode_version={tag_manifest.unicode_version!r}, but the installed "
            f"unicodedata2 has {UNICODE_VERSION!r}; install the bodega release that the cluster uses"
        )
