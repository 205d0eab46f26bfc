"""Tag keys, and the path from a record to its tag.

    normalized text --(tag key)--> record key --(run_salt)--> tag

A record key is expensive, secret and independent of the run, so clients cache it. Only tags leave a client.
"""

import hashlib
import secrets
from collections.abc import Sequence

import msgspec
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from bodega.protocol.errors import TagKeyMismatchError
from bodega.protocol.records.tags import TagArray, decode_tags
from bodega.protocol.run.manifest import Normalization, TagManifest, TagScheme
from bodega.tagging.normalization import UNICODE_VERSION, check_unicode_version, encode_test_record
from bodega.tagging.oprf import RECORD_KEY_BYTES, load_suite

RUN_SALT_BYTES = 16

_TAG_KEY_BYTES = 32


def generate_tag_key(scheme: TagScheme) -> bytes:
    if scheme == TagScheme.SHARED_KEY:
        return secrets.token_bytes(_TAG_KEY_BYTES)
    return load_suite(scheme).generate_key()


def create_tag_manifest(scheme: TagScheme, tag_key: bytes, normalization: Normalization) -> TagManifest:
    """Pin `tag_key` for a new run, whose tags cannot be linked to those of any other run."""
    unsalted = TagManifest(
        scheme, _compute_public_key(scheme, tag_key), UNICODE_VERSION, b"", b"", normalization
    )
    return replace_run_salt(unsalted, compute_test_record_key(scheme, tag_key, normalization))


def replace_run_salt(tag_manifest: TagManifest, test_record_key: bytes) -> TagManifest:
    """Return a manifest with the same key and a new random salt. This does not need the tag key."""
    run_salt = secrets.token_bytes(RUN_SALT_BYTES)
    test_tag = derive_tags(test_record_key, run_salt).tobytes()
    return msgspec.structs.replace(tag_manifest, run_salt=run_salt, test_tag=test_tag)


def compute_test_record_key(scheme: TagScheme, tag_key: bytes, normalization: Normalization) -> bytes:
    return compute_local_record_keys(scheme, tag_key, [encode_test_record(normalization)])


def check_tag_key(tag_manifest: TagManifest, tag_key: bytes) -> None:
    """Raise TagKeyMismatchError unless this process, with `tag_key`, tags as `tag_manifest` specifies."""
    check_unicode_version(tag_manifest)
    scheme = tag_manifest.scheme
    if _compute_public_key(scheme, tag_key) != tag_manifest.public_key:
        raise TagKeyMismatchError(f"the {scheme} tag key does not match public_key of the run manifest")
    test_record_key = compute_test_record_key(scheme, tag_key, tag_manifest.normalization)
    test_tag = derive_tags(test_record_key, tag_manifest.run_salt)
    if test_tag.tobytes() != tag_manifest.test_tag:
        raise TagKeyMismatchError(f"the {scheme} tag of the test record is not test_tag of the run manifest")


def get_cache_identity(tag_manifest: TagManifest) -> str:
    """Return a file-name-safe string that differs between manifests whose record keys differ."""
    identity = f"{tag_manifest.scheme}-{tag_manifest.unicode_table_version}-{tag_manifest.public_key.hex()}"
    is_exact = tag_manifest.normalization == Normalization.EXACT  # As in the caches of release 0.1.0.
    return identity if is_exact else f"{identity}-{tag_manifest.normalization}"


def derive_tags(record_keys: bytes, run_salt: bytes) -> TagArray:
    """Return AES(run_salt, record_key) XOR record_key for each record key (Matyas-Meyer-Oseas).

    The registry knows `run_salt`. Without the XOR it could decrypt tags and link them across runs.
    """
    key_words = decode_tags(record_keys)
    encryptor = Cipher(algorithms.AES(run_salt), modes.ECB()).encryptor()
    tags: TagArray = np.bitwise_xor(decode_tags(encryptor.update(record_keys)), key_words)
    return tags


def compute_digests(texts: Sequence[bytes]) -> bytes:
    """Return the OPRF inputs. RFC 9497 limits an input to 65,535 bytes, and a record may be longer."""
    return b"".join([state.digest() for state in map(hashlib.sha256, texts)])


def compute_local_record_keys(scheme: TagScheme, tag_key: bytes, texts: Sequence[bytes]) -> bytes:
    """Compute record keys without a key service, as only a holder of `tag_key` can."""
    if scheme == TagScheme.SHARED_KEY:
        keyed_state = hashlib.blake2b(key=tag_key, digest_size=RECORD_KEY_BYTES, person=b"bodega record")
        record_keys = []
        for text in texts:
            state = keyed_state.copy()
            state.update(text)
            record_keys.append(state.digest())
        return b"".join(record_keys)
    suite = load_suite(scheme)
    if not texts:
        return b""
    batch = suite.blind_digests(suite.compute_public_key(tag_key), compute_digests(texts))
    return batch.finalize_answer(suite.evaluate_elements(tag_key, batch.elements))


def _compute_public_key(scheme: TagScheme, tag_key: bytes) -> bytes:
    if len(tag_key) != _TAG_KEY_BYTES:
        raise TagKeyMismatchError(f"the {scheme} tag key has {len(tag_key)} bytes, expected {_TAG_KEY_BYTES}")
    if scheme == TagScheme.SHARED_KEY:
        return hashlib.blake2b(key=tag_key, digest_size=32, person=b"bodega key id").digest()
    return load_suite(scheme).compute_public_key(tag_key)
