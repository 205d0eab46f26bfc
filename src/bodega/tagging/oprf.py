"""What the oblivious pseudorandom function (OPRF) suites have in common.

A batch is a concatenation of 32-byte values. Worker processes import this module, so it stays light.
"""

import importlib
from collections.abc import Sequence
from typing import NamedTuple, Protocol, cast

from bodega.protocol.errors import InputError
from bodega.protocol.key_messages import ELEMENT_BYTES
from bodega.protocol.manifest import TagScheme

RECORD_KEY_BYTES = 16
LANE_COUNT = 8  # Elements per multi-buffer multiplication.
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493  # Of both suites' prime-order group.


class BlindedBatch(NamedTuple):
    elements: bytes  # All that the key service sees.
    unblinding_scalars: bytes


class OprfSuite(Protocol):
    """Implemented by the modules `ristretto255` and `x25519`."""

    def generate_key(self) -> bytes: ...

    def compute_public_key(self, tag_key: bytes) -> bytes: ...

    def blind_digests(self, digests: bytes) -> BlindedBatch: ...

    def evaluate_elements(self, tag_key: bytes, elements: bytes) -> bytes:
        """Raise InputError for an invalid element."""

    def finalize_elements(self, digests: bytes, unblinding_scalars: bytes, elements: bytes) -> bytes:
        """Return the record keys. Raise InputError for an invalid element."""


def load_suite(scheme: TagScheme) -> OprfSuite:
    """Import a suite on first use: each loads native libraries that the other schemes do not need."""
    return cast(OprfSuite, importlib.import_module(f"bodega.tagging.{scheme.value}"))


def check_batch_lengths(scalars: bytes, elements: bytes) -> None:
    """Native code reads both batches through raw pointers."""
    if len(scalars) != len(elements) or len(elements) % ELEMENT_BYTES:
        raise InputError(f"{len(scalars)} bytes of scalars do not match {len(elements)} bytes of elements")


def split_batch(batch: bytes, item_bytes: int = ELEMENT_BYTES) -> list[bytes]:
    return [batch[offset : offset + item_bytes] for offset in range(0, len(batch), item_bytes)]


def encode_scalars(scalars: Sequence[int]) -> bytes:
    return b"".join([scalar.to_bytes(ELEMENT_BYTES, "little") for scalar in scalars])


def invert_scalars(scalars: Sequence[int]) -> list[int]:
    """Invert modulo GROUP_ORDER with one inversion and three products per scalar (Montgomery's trick).

    Python integers are not constant-time: use this for single-use blinds, never for the tag key.
    """
    prefix_products = []
    product = 1
    for scalar in scalars:
        prefix_products.append(product)
        product = product * scalar % GROUP_ORDER
    inverse = pow(product, -1, GROUP_ORDER)
    inverses = []
    for scalar, prefix_product in zip(reversed(scalars), reversed(prefix_products), strict=True):
        inverses.append(inverse * prefix_product % GROUP_ORDER)
        inverse = inverse * scalar % GROUP_ORDER
    return inverses[::-1]
