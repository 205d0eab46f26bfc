"""An x-only hashed Diffie-Hellman OPRF on X25519. It is not a standard; see journal/tag-x25519.md.

Monocypher maps a digest to the curve. crypto_mb multiplies if it is installed and passes its self-test,
and otherwise libsodium does. Both give the same record keys.
"""

import hashlib
import importlib.metadata
import logging
import secrets
from collections.abc import Callable
from typing import TypeAlias

import monocypher
import nacl.bindings
from nacl._sodium import ffi, lib

from bodega.protocol.errors import InputError
from bodega.protocol.key_messages import ELEMENT_BYTES
from bodega.tagging.crypto_mb import MultiBufferLibrary
from bodega.tagging.oprf import (
    GROUP_ORDER,
    LANE_COUNT,
    RECORD_KEY_BYTES,
    BlindedBatch,
    check_batch_lengths,
    encode_scalars,
    invert_scalars,
    split_batch,
)

logger = logging.getLogger(__name__)

# Multiplies scalars and elements pairwise. Returns None if a product is zero.
Multiplier: TypeAlias = Callable[[bytes, bytes], bytes | None]

_MAP_DOMAIN = b"bodega-x25519-v1-map"
_FINALIZE_DOMAIN = b"bodega-x25519-v1-finalize"
# X25519 clamps each scalar to _COFACTOR * n, with n in [_MIN_QUOTIENT, 2 * _MIN_QUOTIENT).
_COFACTOR = 8
_MIN_QUOTIENT = 2**251


def multiply_with_libsodium(scalars: bytes, elements: bytes) -> bytes | None:
    """Call PyNaCl's C function directly, so that no Python bytecode runs per element."""
    products = bytearray(len(elements))
    offsets = range(0, len(elements), ELEMENT_BYTES)
    buffers = [ffi.from_buffer("unsigned char[]", batch) for batch in (products, scalars, elements)]
    if any(map(lib.crypto_scalarmult, *(map(buffer.__add__, offsets) for buffer in buffers))):
        return None
    return bytes(products)


def select_multiplier() -> Multiplier:
    try:
        multiplier = MultiBufferLibrary().multiply_elements
    except importlib.metadata.PackageNotFoundError:
        return multiply_with_libsodium
    except OSError as error:
        logger.warning("cannot load crypto_mb, so X25519 uses libsodium: %s", error)
        return multiply_with_libsodium
    if not _passes_self_test(multiplier):
        logger.warning("crypto_mb failed its self-test (it needs AVX-512 IFMA), so X25519 uses libsodium")
        return multiply_with_libsodium
    return multiplier


def _passes_self_test(multiplier: Multiplier) -> bool:
    """Compare with libsodium in every lane and in a padded call, and for the zero element."""
    byte_count = ELEMENT_BYTES * (2 * LANE_COUNT + 1)
    scalars = hashlib.shake_128(b"scalars").digest(byte_count)
    elements = hashlib.shake_128(b"elements").digest(byte_count)
    return all(
        multiplier(scalars, batch) == multiply_with_libsodium(scalars, batch)
        for batch in (elements, elements[ELEMENT_BYTES:] + bytes(ELEMENT_BYTES))
    )


_multiply = select_multiplier()


def generate_key() -> bytes:
    return secrets.token_bytes(ELEMENT_BYTES)


def compute_public_key(tag_key: bytes) -> bytes:
    return nacl.bindings.crypto_scalarmult_base(tag_key)


def map_digests(digests: bytes) -> bytes:
    """Map to the curve with Elligator 2. A raw hash would be on the twist half of the time, and
    blinding does not hide that bit. The clamped blind clears the cofactor.
    """
    hashes = [hashlib.sha256(_MAP_DOMAIN + digest).digest() for digest in split_batch(digests)]
    return b"".join(map(monocypher.elligator_map, hashes))


def blind_digests(digests: bytes) -> BlindedBatch:
    while True:
        blinds, inverses = _draw_blinds(len(digests) // ELEMENT_BYTES)
        if (unblinding_scalars := _encode_quotients(inverses)) is not None:
            elements = multiply_elements(encode_scalars(blinds), map_digests(digests))
            return BlindedBatch(elements, unblinding_scalars)


def evaluate_elements(tag_key: bytes, elements: bytes) -> bytes:
    """crypto_mb miscomputes some structured elements, depending on the scalar's bits. So it gets two fresh
    factors of the key: an error on a member's chosen element then says nothing about the key itself.
    """
    factors = (tag_key,) if _multiply is multiply_with_libsodium else split_key(tag_key)
    for factor in factors:
        elements = multiply_elements(factor * (len(elements) // ELEMENT_BYTES), elements)
    return elements


def finalize_elements(digests: bytes, unblinding_scalars: bytes, elements: bytes) -> bytes:
    unblinded_elements = split_batch(multiply_elements(unblinding_scalars, elements))
    return b"".join(
        [
            hashlib.sha256(_FINALIZE_DOMAIN + digest + element).digest()[:RECORD_KEY_BYTES]
            for digest, element in zip(split_batch(digests), unblinded_elements, strict=True)
        ]
    )


def multiply_elements(scalars: bytes, elements: bytes) -> bytes:
    check_batch_lengths(scalars, elements)
    products = _multiply(scalars, elements)
    if products is None:  # A zero product would make the record key an unkeyed hash.
        raise InputError("elements has an X25519 element of low order")
    return products


def split_key(tag_key: bytes) -> tuple[bytes, bytes]:
    """Return two fresh clamped scalars whose product is the clamped key or its negative."""
    clamped_key = bytes([tag_key[0] & 0xF8]) + tag_key[1:-1] + bytes([tag_key[-1] & 0x7F | 0x40])
    reduced_key = nacl.bindings.crypto_core_ed25519_scalar_reduce(clamped_key + bytes(ELEMENT_BYTES))
    while True:
        blinds, inverses = _draw_blinds(1)
        # The key meets only libsodium's constant-time arithmetic; the product is uniformly random.
        product = nacl.bindings.crypto_core_ed25519_scalar_mul(reduced_key, encode_scalars(inverses))
        if second_factor := _encode_quotients([int.from_bytes(product, "little")]):
            return encode_scalars(blinds), second_factor


def _draw_blinds(blind_count: int) -> tuple[list[int], list[int]]:
    """Return random clamped scalars, and 1 / (_COFACTOR * scalar) modulo GROUP_ORDER for each."""
    random_values = map(int.from_bytes, split_batch(secrets.token_bytes(ELEMENT_BYTES * blind_count)))
    blinds = [(value >> 5 | _MIN_QUOTIENT) * _COFACTOR for value in random_values]
    return blinds, invert_scalars([blind * _COFACTOR for blind in blinds])


def _encode_quotients(quotients: list[int]) -> bytes | None:
    """Encode _COFACTOR * quotient, or its negative modulo GROUP_ORDER, as a scalar that clamping preserves.

    The sign does not change an x coordinate. Return None if neither sign is in the clamped range, which
    has a probability of about 2^-126.
    """
    quotients = [value if value >= _MIN_QUOTIENT else GROUP_ORDER - value for value in quotients]
    if max(quotients, default=0) >= 2 * _MIN_QUOTIENT:
        return None
    return encode_scalars([quotient * _COFACTOR for quotient in quotients])
