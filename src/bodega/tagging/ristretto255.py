"""RFC 9497 OPRF(ristretto255, SHA-512) in base mode, with a check of every answer.

With the generator G, the key k and the public key K = kG, a client sends H(x) + rG and subtracts rK from
the answer. That gives the RFC's output, and needs only tables of G and K (Jarecki, Krawczyk and Xu,
"On the (In)Security of the Diffie-Hellman Oblivious PRF with Multiplicative Blinding", 2021).

The client also draws secret 32-bit coefficients c_i, and appends check elements, each the blinded sum of
c_i H(x_i) over its share of the batch. Once unblinded, each must equal the sum of c_i times the unblinded
answers. The key service sees only uniformly random elements, so it knows nothing about the coefficients,
and a wrong answer passes with a probability of at most 2^-32, whatever the service does.
"""

import functools
import secrets

import nacl.bindings
import numpy as np

from bodega.protocol.errors import InputError, InvariantError, TagKeyMismatchError
from bodega.protocol.key_messages import ELEMENT_BYTES
from bodega.tagging.kernel.edwards import WINDOW_BITS, WINDOW_COUNT
from bodega.tagging.kernel.library import (
    ByteRows,
    Kernel,
    Words,
    convert_to_bytes,
    convert_to_columns,
    load_kernel,
)
from bodega.tagging.kernel.targets import GROUP_SIZE
from bodega.tagging.oprf import GROUP_ORDER, RECORD_KEY_BYTES, BlindedBatch

GENERATOR = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")

_DOMAIN = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512"
_DOMAIN_SUFFIX = _DOMAIN + bytes([len(_DOMAIN)])
_SHA512_BLOCK_BYTES = 128
_SHA512_BYTES = 64

# RFC 9497, appendix A.1.1, test vector 1.
_TEST_KEY = bytes.fromhex("5ebcea5ee37023ccb9fc2d2019f9d7737be85591ae8652ffa9ef0f4d37063b0e")
_TEST_INPUT = b"\x00"
_TEST_OUTPUT = bytes.fromhex("527759c3d9366f277d8c6020418d96bb")


def run_self_test() -> None:
    message = f"the {load_kernel().target.name} kernel does not compute the test vector of RFC 9497"
    try:
        batch = blind_inputs(compute_public_key(_TEST_KEY), _TEST_INPUT * GROUP_SIZE, len(_TEST_INPUT))
        outputs = batch.finalize_answer(evaluate_elements(_TEST_KEY, batch.elements))
    except InputError as error:
        raise InvariantError(message) from error
    if outputs != _TEST_OUTPUT * GROUP_SIZE:
        raise InvariantError(message)


def generate_key() -> bytes:
    return nacl.bindings.crypto_core_ed25519_scalar_reduce(secrets.token_bytes(2 * ELEMENT_BYTES))


def compute_public_key(tag_key: bytes) -> bytes:
    return evaluate_elements(tag_key, GENERATOR)


def evaluate_elements(tag_key: bytes, elements: bytes) -> bytes:
    """BlindEvaluate of RFC 9497, section 3.3.1."""
    kernel = load_kernel()
    half_products = kernel.multiply_points(_decode_elements(kernel, elements), _recode_half_key(tag_key))
    products = kernel.encode_doubled_points(half_products)
    if not products.any(axis=0).all():
        raise InvariantError(f"the {kernel.target.name} kernel computed a point that is not on the curve")
    return convert_to_bytes(products)[: len(elements)]


def blind_digests(public_key: bytes, digests: bytes) -> BlindedBatch:
    return blind_inputs(public_key, digests, ELEMENT_BYTES)


def blind_inputs(
    public_key: bytes, inputs: bytes, input_bytes: int, output_bytes: int = RECORD_KEY_BYTES
) -> BlindedBatch:
    """Blind and Finalize of RFC 9497, section 3.3.1, for inputs of `input_bytes` each."""
    kernel = load_kernel()
    input_count = len(inputs) // input_bytes
    padding = inputs[-input_bytes:] * (-input_count % GROUP_SIZE)
    messages = np.frombuffer(inputs + padding, np.uint8).reshape(-1, input_bytes)
    points = hash_to_points(kernel, messages)
    coefficients = _draw_words(1, len(messages))
    points = np.hstack([points, kernel.combine_points(points, coefficients)])
    blinds = _draw_words(ELEMENT_BYTES // 8, points.shape[1])
    blinded_points = kernel.add_base_multiples(points, blinds, _tabulate_base(kernel, GENERATOR, 1))
    elements = convert_to_bytes(kernel.encode_points(blinded_points))
    unblinding_tables = _tabulate_base(kernel, public_key, -1)

    def finalize_answer(answer: bytes) -> bytes:
        if len(answer) != len(elements):
            raise InputError(f"the answer has {len(answer)} bytes, expected {len(elements)}")
        products = kernel.add_base_multiples(_decode_elements(kernel, answer), blinds, unblinding_tables)
        sums = kernel.encode_points(kernel.combine_points(products[:, :-GROUP_SIZE], coefficients))
        encodings = convert_to_bytes(kernel.encode_points(products))
        if not encodings.endswith(convert_to_bytes(sums)):
            raise InputError("the answer's check elements do not match its other elements")
        unblinded_elements = np.frombuffer(encodings, np.uint8).reshape(-1, ELEMENT_BYTES)[:-GROUP_SIZE]
        parts = input_bytes.to_bytes(2), messages, ELEMENT_BYTES.to_bytes(2), unblinded_elements, b"Finalize"
        return kernel.compute_sha512(len(messages), *parts)[:input_count, :output_bytes].tobytes()

    return BlindedBatch(elements, finalize_answer)


def hash_to_points(kernel: Kernel, messages: ByteRows) -> Words:
    """HashToGroup: expand_message_xmd of RFC 9380, section 5.3.1, to one SHA-512 output, then the map."""
    suffix = _SHA512_BYTES.to_bytes(2) + b"\x00" + _DOMAIN_SUFFIX
    b_0 = kernel.compute_sha512(len(messages), bytes(_SHA512_BLOCK_BYTES), messages, suffix)
    b_1 = kernel.compute_sha512(len(messages), b_0, b"\x01" + _DOMAIN_SUFFIX)
    return kernel.map_to_points(b_1.view("<u8").T)


def _decode_elements(kernel: Kernel, elements: bytes) -> Words:
    points, validity = kernel.decode_points(convert_to_columns(elements))
    if not validity.all():
        raise InputError("elements has the identity or an invalid ristretto255 encoding")
    return points


def _recode_half_key(tag_key: bytes) -> bytes:
    """Return the windows b with 2b - (16^n - 1) = key / 2 (see `kernel.edwards`).

    Python's integers are not constant-time, so libsodium's scalar arithmetic handles the key.
    """
    key = nacl.bindings.crypto_core_ed25519_scalar_reduce(tag_key + bytes(ELEMENT_BYTES))
    if secrets.compare_digest(key, bytes(ELEMENT_BYTES)):
        raise TagKeyMismatchError("the ristretto255 tag key is zero")
    quarter_key = nacl.bindings.crypto_core_ed25519_scalar_mul(key, _encode_fraction(1, 4))
    offset = _encode_fraction(2 ** (WINDOW_BITS * WINDOW_COUNT) - 1, 2)
    return nacl.bindings.crypto_core_ed25519_scalar_add(quarter_key, offset)


def _encode_fraction(numerator: int, denominator: int) -> bytes:
    return (numerator * pow(denominator, -1, GROUP_ORDER) % GROUP_ORDER).to_bytes(ELEMENT_BYTES, "little")


def _draw_words(row_count: int, column_count: int) -> Words:
    """As 64 windows, 256 random bits give a scalar within 2^-124 of uniform modulo GROUP_ORDER."""
    return np.frombuffer(secrets.token_bytes(8 * row_count * column_count), np.uint64).reshape(row_count, -1)


@functools.lru_cache(maxsize=8)
def _tabulate_base(kernel: Kernel, encoding: bytes, sign: int) -> Words:
    if len(encoding) != ELEMENT_BYTES or (tables := kernel.tabulate_base(encoding, sign)) is None:
        raise TagKeyMismatchError(f"public_key={encoding.hex()} is not a ristretto255 element")
    return tables
