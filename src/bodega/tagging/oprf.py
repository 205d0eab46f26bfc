"""What the oblivious pseudorandom function (OPRF) suites have in common.

A batch is a concatenation of 32-byte values, and is not empty.
"""

import functools
import importlib
from collections.abc import Callable
from typing import NamedTuple, Protocol, cast

from bodega.protocol.access.key_messages import ELEMENT_BYTES
from bodega.protocol.run.manifest import TagScheme
from bodega.runtime.forks import LOAD_LOCK

RECORD_KEY_BYTES = 16
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493  # Of both suites' prime-order group.


class BlindedBatch(NamedTuple):
    elements: bytes  # All that the key service sees.
    # Takes the key service's answer, and returns the record keys. Raises InputError for a wrong answer.
    finalize_answer: Callable[[bytes], bytes]


class OprfSuite(Protocol):
    """Implemented by the modules `ristretto255` and `x25519`. The functions are thread-safe."""

    def run_self_test(self) -> None:
        """Raise InvariantError unless every lane of the kernel computes the known answers."""

    def generate_key(self) -> bytes: ...

    def compute_public_key(self, tag_key: bytes) -> bytes: ...

    def blind_digests(self, public_key: bytes, digests: bytes, as_coordinates: bool = False) -> BlindedBatch:
        """`public_key` must come from the member's own credentials, never from a server."""

    def evaluate_elements(self, tag_key: bytes, elements: bytes) -> bytes:
        """Raise InputError for an invalid element, and InvariantError for an arithmetic fault."""

    def evaluate_coordinates(self, tag_key: bytes, elements: bytes) -> bytes:
        """The same for a batch that was blinded with `as_coordinates`."""


def load_suite(scheme: TagScheme) -> OprfSuite:
    """Load and test a suite on first use. That takes a second if the kernel is not in its cache."""
    with LOAD_LOCK:
        return _load_tested_suite(scheme)


@functools.cache
def _load_tested_suite(scheme: TagScheme) -> OprfSuite:
    suite = cast(OprfSuite, importlib.import_module(f"bodega.tagging.{scheme.value}"))
    suite.run_self_test()
    return suite


def split_batch(batch: bytes, item_bytes: int = ELEMENT_BYTES) -> list[bytes]:
    return [batch[offset : offset + item_bytes] for offset in range(0, len(batch), item_bytes)]
