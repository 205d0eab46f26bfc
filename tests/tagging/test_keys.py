"""Normalization, manifests, record keys and tags."""

import subprocess
import sys

import msgspec
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from bodega.protocol.errors import TagKeyMismatchError
from bodega.protocol.run.manifest import Normalization, TagScheme
from bodega.tagging import normalization
from bodega.tagging.keys import (
    check_tag_key,
    compute_local_record_keys,
    create_tag_manifest,
    derive_tags,
    generate_tag_key,
    get_cache_identity,
)
from bodega.tagging.normalization import normalize_text
from bodega.tagging.oprf import split_batch

FIXED_KEY = bytes(range(31)) + b"\x01"
# Computed by this implementation. A change here invalidates every tag cache and run.
EXPECTED_TAGS = {
    TagScheme.RISTRETTO255: "1d534d0fa826654c4da449d2d279f423",
    TagScheme.X25519: "45fdfcae5943723064e38a10681efc77",
    TagScheme.SHARED_KEY: "7824b8426a2cef8d8df0243c761391e9",
}


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ("", ""),
        (" Plain\r\n", " Plain\r\n"),
        ("e\u0301", "\u00e9"),
        ("\ufb01", "\ufb01"),  # NFKC would change it.
        ("a\U00010efd\u0301", "\u00e1\U00010efd"),  # Python 3.11's own table leaves it unchanged.
    ],
)
def test_text_is_normalized_with_the_pinned_table(text, expected_text):
    assert normalize_text(text) == expected_text


@pytest.mark.parametrize("scheme", TagScheme)
def test_tag_of_the_test_record_is_stable(scheme):
    record_key = compute_local_record_keys(
        scheme, FIXED_KEY, [normalization.encode_test_record(Normalization.EXACT)]
    )
    assert derive_tags(record_key, bytes(range(16))).tobytes().hex() == EXPECTED_TAGS[scheme]


@pytest.mark.parametrize("scheme", TagScheme)
def test_record_keys_depend_on_the_whole_text_and_the_key(scheme):
    texts = [b"", b"\x00", b"x" * 70_000 + b"a", b"x" * 70_000 + b"b"]
    record_keys = b"".join(
        compute_local_record_keys(scheme, generate_tag_key(scheme), texts) for _ in range(2)
    )
    assert len(set(split_batch(record_keys, 16))) == 8


@pytest.mark.parametrize("scheme", TagScheme)
def test_only_the_manifests_key_passes_the_check(scheme):
    tag_key = generate_tag_key(scheme)
    manifest = create_tag_manifest(scheme, tag_key, Normalization.LINES)
    check_tag_key(manifest, tag_key)
    with pytest.raises(TagKeyMismatchError, match="does not match public_key"):
        check_tag_key(manifest, generate_tag_key(scheme))
    with pytest.raises(TagKeyMismatchError, match="has 0 bytes, expected 32"):
        check_tag_key(manifest, b"")
    with pytest.raises(TagKeyMismatchError, match=r"unicode_version='14\.0\.0'"):
        check_tag_key(msgspec.structs.replace(manifest, unicode_version="14.0.0"), tag_key)
    with pytest.raises(TagKeyMismatchError, match="test_tag"):
        check_tag_key(msgspec.structs.replace(manifest, run_salt=bytes(16)), tag_key)
    for other in (Normalization.EXACT, Normalization.WHITESPACE):
        with pytest.raises(TagKeyMismatchError, match="test_tag"):
            check_tag_key(msgspec.structs.replace(manifest, normalization=other), tag_key)


@pytest.mark.parametrize("scheme", TagScheme)
def test_second_run_shares_the_cache_but_no_tag(scheme):
    tag_key = generate_tag_key(scheme)
    first_run, second_run = (create_tag_manifest(scheme, tag_key, Normalization.LINES) for _ in range(2))
    assert first_run.test_tag != second_run.test_tag
    assert get_cache_identity(first_run) == get_cache_identity(second_run)
    other_manifests = [
        create_tag_manifest(scheme, generate_tag_key(scheme), Normalization.LINES),
        create_tag_manifest(scheme, tag_key, Normalization.EXACT),
        create_tag_manifest(scheme, tag_key, Normalization.WHITESPACE),
        msgspec.structs.replace(first_run, unicode_version="14.0.0"),
    ]
    assert get_cache_identity(first_run) not in map(get_cache_identity, other_manifests)


def test_tag_is_the_aes_block_xor_the_record_key():
    record_keys, run_salt = bytes(range(48)), b"s" * 16
    ciphertext = Cipher(algorithms.AES(run_salt), modes.ECB()).encryptor().update(record_keys)
    tags = derive_tags(record_keys, run_salt)
    assert tags.shape == (3, 2)
    assert tags.tobytes() == bytes(a ^ b for a, b in zip(ciphertext, record_keys, strict=True))
    assert derive_tags(b"", run_salt).shape == (0, 2)


@pytest.mark.parametrize("scheme", TagScheme)
def test_default_settings_need_no_optional_library(scheme):
    program = (
        "import sys; sys.modules['rbcl'] = None\n"
        "import bodega.tagging.tagger, bodega.tagging.key_service, bodega.tagging.keys as keys\n"
        "scheme = keys.TagScheme(sys.argv[1])\n"
        "print(len(keys.create_tag_manifest(scheme, keys.generate_tag_key(scheme), 'exact').test_tag))"
    )
    assert subprocess.check_output([sys.executable, "-c", program, scheme], text=True) == "16\n"
