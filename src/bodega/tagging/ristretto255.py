"""RFC 9497 OPRF(ristretto255, SHA-512) in base mode, over the libsodium that rbcl bundles."""

import ctypes
import hashlib
import secrets
from collections.abc import Sequence
from pathlib import Path

import rbcl

from bodega.protocol.errors import InputError
from bodega.protocol.key_messages import ELEMENT_BYTES
from bodega.tagging.oprf import (
    GROUP_ORDER,
    RECORD_KEY_BYTES,
    BlindedBatch,
    check_batch_lengths,
    encode_scalars,
    invert_scalars,
    split_batch,
)

_DOMAIN = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512"
_DOMAIN_SUFFIX = _DOMAIN + bytes([len(_DOMAIN)])
_UNIFORM_BYTES = 64
_SHA512_BLOCK_BYTES = 128

# PyDLL keeps the GIL during each call. Releasing it would cost a 5 ms switch interval per call
# whenever another thread is running Python code.
_sodium = ctypes.PyDLL(rbcl._sodium._name, handle=rbcl._sodium._handle)
# Each import of rbcl writes libsodium to a new temporary file, and never deletes it.
Path(rbcl._sodium._name).unlink(missing_ok=True)

_multiply_element = _sodium.crypto_scalarmult_ristretto255
_multiply_element.argtypes = [ctypes.c_void_p] * 3
_map_to_element = _sodium.crypto_core_ristretto255_from_hash
_map_to_element.argtypes = [ctypes.c_void_p] * 2


def generate_key() -> bytes:
    return bytes(rbcl.crypto_core_ristretto255_scalar_random())


def compute_public_key(tag_key: bytes) -> bytes:
    return bytes(rbcl.crypto_scalarmult_ristretto255_base_allow_scalar_zero(tag_key))


def blind_digests(digests: bytes) -> BlindedBatch:
    inputs = split_batch(digests)
    random_values = split_batch(secrets.token_bytes(_UNIFORM_BYTES * len(inputs)), _UNIFORM_BYTES)
    return blind_inputs(inputs, [int.from_bytes(value) % (GROUP_ORDER - 1) + 1 for value in random_values])


def evaluate_elements(tag_key: bytes, elements: bytes) -> bytes:
    return multiply_elements(tag_key * (len(elements) // ELEMENT_BYTES), elements)


def finalize_elements(digests: bytes, unblinding_scalars: bytes, elements: bytes) -> bytes:
    outputs = finalize_inputs(split_batch(digests), unblinding_scalars, elements)
    return b"".join([output[:RECORD_KEY_BYTES] for output in outputs])


def blind_inputs(inputs: Sequence[bytes], blinds: Sequence[int]) -> BlindedBatch:
    """Blind of RFC 9497, section 3.3.1."""
    elements = ctypes.create_string_buffer(ELEMENT_BYTES * len(inputs))
    for address, message in zip(_get_item_addresses(elements), inputs, strict=True):
        _map_to_element(address, _expand_message(message))
    return BlindedBatch(
        multiply_elements(encode_scalars(blinds), elements.raw), encode_scalars(invert_scalars(blinds))
    )


def finalize_inputs(inputs: Sequence[bytes], unblinding_scalars: bytes, elements: bytes) -> list[bytes]:
    """Finalize of RFC 9497, section 3.3.1."""
    unblinded_elements = split_batch(multiply_elements(unblinding_scalars, elements))
    return [
        hashlib.sha512(b"%b%b\x00\x20%bFinalize" % (len(message).to_bytes(2), message, element)).digest()
        for message, element in zip(inputs, unblinded_elements, strict=True)
    ]


def multiply_elements(scalars: bytes, elements: bytes) -> bytes:
    """Multiply pairwise, without Python bytecode per element."""
    check_batch_lengths(scalars, elements)
    # libsodium 1.0.18 ignores the top bit, which RFC 9496 requires to be zero.
    if not elements[ELEMENT_BYTES - 1 :: ELEMENT_BYTES].isascii():
        raise InputError("elements has a non-canonical ristretto255 encoding")
    products = ctypes.create_string_buffer(len(elements))
    operands = [ctypes.create_string_buffer(batch, len(batch)) for batch in (scalars, elements)]
    if any(map(_multiply_element, *map(_get_item_addresses, [products, *operands]))):
        raise InputError("elements has the identity or an invalid ristretto255 encoding")
    return products.raw


def _get_item_addresses(buffer: ctypes.Array[ctypes.c_char]) -> range:
    start = ctypes.addressof(buffer)
    return range(start, start + len(buffer), ELEMENT_BYTES)


def _expand_message(message: bytes) -> bytes:
    """expand_message_xmd of RFC 9380, section 5.3.1, for 64 bytes, which is one SHA-512 output."""
    seed = hashlib.sha512(bytes(_SHA512_BLOCK_BYTES) + message + b"\x00\x40\x00" + _DOMAIN_SUFFIX).digest()
    return hashlib.sha512(seed + b"\x01" + _DOMAIN_SUFFIX).digest()
