"""The key service's evaluation by libsodium, for an operator who prefers it to Bodega's own kernel."""

import ctypes
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nacl.bindings
import nacl.exceptions

from bodega.protocol.access.key_messages import ELEMENT_BYTES
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import TagScheme
from bodega.tagging.oprf import split_batch


def load_evaluator(scheme: TagScheme) -> Callable[[bytes, bytes], bytes]:
    """Return the equivalent of `OprfSuite.evaluate_elements`."""
    if scheme == TagScheme.X25519:
        return _evaluate_x25519
    return functools.partial(_evaluate_ristretto255, _load_rbcl_library())


@functools.cache
def _load_rbcl_library() -> Any:
    try:
        import rbcl
    except (ImportError, OSError) as error:
        raise InputError(
            f"library='libsodium' in [settings.key_service] needs bodega-registry[libsodium]: {error}"
        ) from error
    # Each import of rbcl writes libsodium to a new temporary file, and never deletes it.
    Path(rbcl._sodium._name).unlink(missing_ok=True)
    return rbcl._sodium


def _evaluate_ristretto255(library: Any, tag_key: bytes, elements: bytes) -> bytes:
    product, products = ctypes.create_string_buffer(ELEMENT_BYTES), []
    for element in split_batch(elements):
        # libsodium 1.0.18 ignores the top bit, which RFC 9496 requires to be zero.
        if element[-1] >> 7 or library.crypto_scalarmult_ristretto255(product, tag_key, element):
            raise InputError("elements has the identity or an invalid ristretto255 encoding")
        products.append(product.raw)
    return b"".join(products)


def _evaluate_x25519(tag_key: bytes, elements: bytes) -> bytes:
    try:
        return b"".join([nacl.bindings.crypto_scalarmult(tag_key, item) for item in split_batch(elements)])
    except nacl.exceptions.RuntimeError as error:
        raise InputError("elements has an X25519 element of low order") from error
