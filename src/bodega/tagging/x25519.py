"""An x-only hashed Diffie-Hellman OPRF on X25519. It is not a standard; see journal/tag-x25519.md.

x coordinates cannot be added, so an answer cannot be checked by a linear combination. Instead each input
is sent twice, with independent blinds and in a secret order, and both results must agree. The generator is
one of the inputs, and its result must be the public key.
"""

import hashlib
import itertools
import secrets
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from bodega.protocol.access.key_messages import ELEMENT_BYTES
from bodega.protocol.errors import InputError, InvariantError
from bodega.tagging.kernel.library import Words, convert_to_bytes, convert_to_columns, load_kernel
from bodega.tagging.kernel.targets import GROUP_SIZE
from bodega.tagging.oprf import GROUP_ORDER, RECORD_KEY_BYTES, BlindedBatch, split_batch

GENERATOR = (9).to_bytes(ELEMENT_BYTES, "little")

_MAP_DOMAIN = b"bodega-x25519-v1-map"
_FINALIZE_DOMAIN = b"bodega-x25519-v1-finalize"
# X25519 clamps each scalar to _COFACTOR * n, with n in [_MIN_QUOTIENT, 2 * _MIN_QUOTIENT).
_COFACTOR = 8
_MIN_QUOTIENT = 2**251

# X25519(GENERATOR, map_digests(32 zero bytes)), as libsodium and Monocypher compute it.
_TEST_PRODUCT = bytes.fromhex("2841bd292d7188005dfc75a06b4c4437fa9e891518ced129d88c91b8e65fe51b")


def run_self_test() -> None:
    products = evaluate_elements(GENERATOR, map_digests(bytes(ELEMENT_BYTES * GROUP_SIZE)))
    if products != _TEST_PRODUCT * GROUP_SIZE:
        raise InvariantError(
            f"the {load_kernel().target.name} kernel does not compute the X25519 test vector"
        )


def generate_key() -> bytes:
    return secrets.token_bytes(ELEMENT_BYTES)


def compute_public_key(tag_key: bytes) -> bytes:
    return evaluate_elements(tag_key, GENERATOR)


def evaluate_elements(tag_key: bytes, elements: bytes) -> bytes:
    return multiply_elements(tag_key * (len(elements) // ELEMENT_BYTES), elements)


evaluate_coordinates = evaluate_elements


def map_digests(digests: bytes) -> bytes:
    """Map to the curve with Elligator 2. A raw hash would be on the twist half of the time, and
    blinding does not hide that bit. The clamped blind clears the cofactor.
    """
    hashes = b"".join([hashlib.sha256(_MAP_DOMAIN + digest).digest() for digest in split_batch(digests)])
    return convert_to_bytes(load_kernel().map_to_coordinates(convert_to_columns(hashes)))[: len(hashes)]


def blind_digests(public_key: bytes, digests: bytes, as_coordinates: bool = False) -> BlindedBatch:
    points = map_digests(digests) + GENERATOR
    element_count = 2 * len(points) // ELEMENT_BYTES
    order = np.argsort(np.frombuffer(secrets.token_bytes(8 * element_count), np.uint64))
    blinds, unblinding_scalars = _draw_blinds(element_count)
    elements = multiply_elements(blinds, _reorder_batch(2 * points, order))

    def finalize_answer(answer: bytes) -> bytes:
        if len(answer) != len(elements):
            raise InputError(f"the answer has {len(answer)} bytes, expected {len(elements)}")
        products = _reorder_batch(multiply_elements(unblinding_scalars, answer), np.argsort(order))
        if products[: len(points)] != products[len(points) :]:
            raise InputError("the answer has two different results for one input")
        if products[-ELEMENT_BYTES:] != public_key:
            raise InputError(f"the answer is for another key than public_key={public_key.hex()}")
        pairs = zip(split_batch(digests), split_batch(products[: len(digests)]), strict=True)
        hashes = [hashlib.sha256(_FINALIZE_DOMAIN + digest + product).digest() for digest, product in pairs]
        return b"".join([value[:RECORD_KEY_BYTES] for value in hashes])

    return BlindedBatch(elements, finalize_answer)


def multiply_elements(scalars: bytes, elements: bytes) -> bytes:
    """X25519 of RFC 7748, pairwise."""
    products = load_kernel().multiply_coordinates(convert_to_columns(elements), _clamp_scalars(scalars))
    if not products.any(axis=0).all():  # A zero product would make the record key an unkeyed hash.
        raise InputError("elements has an X25519 element of low order")
    return convert_to_bytes(products)[: len(elements)]


def invert_scalars(scalars: Sequence[int]) -> list[int]:
    """Invert modulo GROUP_ORDER with one inversion and three products per scalar (Montgomery's trick).

    Python integers are not constant-time: use this for single-use blinds, never for the tag key.
    """
    *prefixes, product = itertools.accumulate(scalars, lambda a, b: a * b % GROUP_ORDER, initial=1)
    inverse = pow(product, -1, GROUP_ORDER)
    inverses = []
    for scalar, prefix in zip(reversed(scalars), reversed(prefixes), strict=True):
        inverses.append(inverse * prefix % GROUP_ORDER)
        inverse = inverse * scalar % GROUP_ORDER
    return inverses[::-1]


def _clamp_scalars(scalars: bytes) -> Words:
    words = convert_to_columns(scalars)
    words[0] &= np.uint64(2**64 - _COFACTOR)
    words[-1] = words[-1] & np.uint64(2**63 - 1) | np.uint64(2**62)
    return words


def _reorder_batch(batch: bytes, order: npt.NDArray[np.intp]) -> bytes:
    return np.frombuffer(batch, f"V{ELEMENT_BYTES}")[order].tobytes()


def _draw_blinds(blind_count: int) -> tuple[bytes, bytes]:
    """Return random clamped scalars, and for each a clamped scalar that is its inverse or minus its inverse.

    The sign does not change an x coordinate. Neither sign is in range with a probability of about 2^-126.
    """
    while True:
        random_values = map(int.from_bytes, split_batch(secrets.token_bytes(ELEMENT_BYTES * blind_count)))
        quotients = [value >> 5 | _MIN_QUOTIENT for value in random_values]
        inverses = invert_scalars([quotient * _COFACTOR**2 for quotient in quotients])
        inverses = [value if value >= _MIN_QUOTIENT else GROUP_ORDER - value for value in inverses]
        if max(inverses) < 2 * _MIN_QUOTIENT:
            return _encode_quotients(quotients), _encode_quotients(inverses)


def _encode_quotients(quotients: list[int]) -> bytes:
    return b"".join([(quotient * _COFACTOR).to_bytes(ELEMENT_BYTES, "little") for quotient in quotients])
