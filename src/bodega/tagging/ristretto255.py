"""RFC 9497 OPRF(ristretto255, SHA-512) in base mode, with a check of every answer.

With the generator G, the key k and the public key K = kG, a client sends H(x) + rG and subtracts rK from
the answer. That gives the RFC's output, and needs only tables of G and K (Jarecki, Krawczyk and Xu,
"On the (In)Security of the Diffie-Hellman Oblivious PRF with Multiplicative Blinding", 2021).

With `as_coordinates`, the client sends the Montgomery u of C = 4(H(x) + rG) in place of the RFC's encoding.
The service answers with u of (k/8)C and a bit that gives its sign, and needs no square root. The client
subtracts rK/2, and encodes twice the result. The doubling makes any point of low order that the service
may have added the identity element.

The client also draws secret 32-bit coefficients c_i, and appends check elements, each the blinded sum of
c_i H(x_i) over its share of the batch. Once unblinded, each must equal the sum of c_i times the unblinded
answers. The key service sees only uniformly random elements, so it knows nothing about the coefficients,
and a wrong answer passes with a probability of at most 2^-32, whatever the service does.
"""

import functools
import secrets
from collections.abc import Callable
from typing import NamedTuple

import nacl.bindings
import numpy as np

from bodega.protocol.access.key_messages import ELEMENT_BYTES
from bodega.protocol.errors import InputError, InvariantError, TagKeyMismatchError
from bodega.tagging.kernel.edwards import WINDOW_BITS, WINDOW_COUNT
from bodega.tagging.kernel.library import (
    ByteColumns,
    Kernel,
    Words,
    convert_to_bytes,
    convert_to_columns,
    load_kernel,
)
from bodega.tagging.kernel.targets import GROUP_SIZE
from bodega.tagging.oprf import GROUP_ORDER, RECORD_KEY_BYTES, BlindedBatch, split_batch

GENERATOR = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")

_DOMAIN = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512"
_DOMAIN_SUFFIX = _DOMAIN + bytes([len(_DOMAIN)])
_SHA512_BLOCK_BYTES = 128
_SHA512_BYTES = 64
_WINDOW_OFFSET = 2 ** (WINDOW_BITS * WINDOW_COUNT) - 1  # See `kernel.edwards`.

# RFC 9497, appendix A.1.1, test vector 1.
_TEST_KEY = bytes.fromhex("5ebcea5ee37023ccb9fc2d2019f9d7737be85591ae8652ffa9ef0f4d37063b0e")
_TEST_INPUT = b"\x00"
_TEST_OUTPUT = bytes.fromhex("527759c3d9366f277d8c6020418d96bb")


def run_self_test() -> None:
    message = f"the {load_kernel().target.name} kernel does not compute the test vector of RFC 9497"
    for as_coordinates, evaluate_batch in [(False, evaluate_elements), (True, evaluate_coordinates)]:
        try:
            batch = blind_inputs(compute_public_key(_TEST_KEY), _TEST_INPUT * GROUP_SIZE, 1, as_coordinates)
            outputs = batch.finalize_answer(evaluate_batch(_TEST_KEY, batch.elements))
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
    windows = nacl.bindings.crypto_core_ed25519_scalar_add(
        _divide_key(tag_key, 4), _encode_fraction(_WINDOW_OFFSET, 2)
    )
    half_products = kernel.multiply_points(_decode_elements(kernel, elements), windows)
    return _check_products(kernel, kernel.encode_doubled_points(half_products))[: len(elements)]


def evaluate_coordinates(tag_key: bytes, elements: bytes) -> bytes:
    """Multiply by key / 8. The scalar is a multiple of the cofactor, so no point reveals its low bits."""
    kernel, coordinates = load_kernel(), convert_to_columns(elements)
    quotient = np.frombuffer(_divide_key(tag_key, 64), "<u8")[:, None]
    scalar = quotient << np.uint64(3)
    scalar[1:] |= quotient[:-1] >> np.uint64(61)
    products, validity = kernel.compute_signed_products(
        coordinates, np.broadcast_to(scalar, coordinates.shape)
    )
    _check_validity(validity)
    return _check_products(kernel, products)[: len(elements)]


def blind_digests(public_key: bytes, digests: bytes, as_coordinates: bool = False) -> BlindedBatch:
    return blind_inputs(public_key, digests, ELEMENT_BYTES, as_coordinates)


def blind_inputs(
    public_key: bytes,
    inputs: bytes,
    input_bytes: int,
    as_coordinates: bool,
    output_bytes: int = RECORD_KEY_BYTES,
) -> BlindedBatch:
    """Blind and Finalize of RFC 9497, section 3.3.1, for inputs of `input_bytes` each."""
    kernel = load_kernel()
    messages = convert_inputs(inputs, input_bytes)
    points = hash_to_points(kernel, messages)
    coefficients = _draw_words(1, points.shape[1])
    points = np.hstack([points, kernel.combine_points(points, coefficients)])
    blinds = _draw_words(kernel.target.base_scalar_word_count, points.shape[1])
    blinded_points = kernel.add_base_multiples(points, blinds, _tabulate_base(kernel, GENERATOR, 1))
    encoding = (_encode_as_coordinates if as_coordinates else _encode_as_elements)(kernel, blinded_points)
    unblinding_tables = _tabulate_base(kernel, public_key, pow(-encoding.key_divisor, -1, GROUP_ORDER))

    def finalize_answer(answer: bytes) -> bytes:
        if len(answer) != len(encoding.elements):
            raise InputError(f"the answer has {len(answer)} bytes, expected {len(encoding.elements)}")
        products, validity = encoding.decode_answer(convert_to_columns(answer))
        _check_validity(validity)
        products = kernel.add_base_multiples(products, blinds, unblinding_tables)
        sums = encoding.encode_results(kernel.combine_points(products[:, :-GROUP_SIZE], coefficients))
        results = encoding.encode_results(products)
        # A service that guesses an input can make its result the identity. A distinct error for that case
        # would confirm the guess.
        if not (results.any(axis=0).all() and np.array_equal(results[:, -GROUP_SIZE:], sums)):
            raise InputError("the answer's check elements do not match its other elements")
        unblinded_elements = ByteColumns(results[:, :-GROUP_SIZE].byteswap(), ELEMENT_BYTES)
        parts = input_bytes.to_bytes(2), messages, ELEMENT_BYTES.to_bytes(2), unblinded_elements, b"Finalize"
        outputs = kernel.compute_sha512(*parts).words[: output_bytes // 8, : len(inputs) // input_bytes]
        return convert_to_bytes(outputs.byteswap())

    return BlindedBatch(encoding.elements, finalize_answer)


class _Encoding(NamedTuple):
    elements: bytes
    decode_answer: Callable[[Words], tuple[Words, Words]]
    key_divisor: int  # The answer's points are the blinded ones times key / key_divisor.
    encode_results: Callable[[Words], Words]  # It multiplies by key_divisor.


def _encode_as_elements(kernel: Kernel, points: Words) -> _Encoding:
    elements = convert_to_bytes(kernel.encode_points(points))
    return _Encoding(elements, kernel.decode_points, 1, kernel.encode_points)


def _encode_as_coordinates(kernel: Kernel, points: Words) -> _Encoding:
    coordinates, v_values = kernel.encode_coordinates(points)
    decode_answer = functools.partial(kernel.decode_signed_products, v_values=v_values)
    return _Encoding(convert_to_bytes(coordinates), decode_answer, 2, kernel.encode_doubled_points)


def convert_inputs(inputs: bytes, input_bytes: int) -> ByteColumns:
    if padding := bytes(-input_bytes % 8):
        inputs = padding.join(split_batch(inputs, input_bytes)) + padding
    return ByteColumns(convert_to_columns(inputs, -(-input_bytes // 8)).byteswap(), input_bytes)


def hash_to_points(kernel: Kernel, messages: ByteColumns) -> Words:
    """HashToGroup: expand_message_xmd of RFC 9380, section 5.3.1, to one SHA-512 output, then the map."""
    suffix = _SHA512_BYTES.to_bytes(2) + b"\x00" + _DOMAIN_SUFFIX
    b_0 = kernel.compute_sha512(bytes(_SHA512_BLOCK_BYTES), messages, suffix)
    b_1 = kernel.compute_sha512(b_0, b"\x01" + _DOMAIN_SUFFIX)
    return kernel.map_to_points(b_1.words.byteswap())


def _check_products(kernel: Kernel, products: Words) -> bytes:
    if not products.any(axis=0).all():
        raise InvariantError(f"the {kernel.target.name} kernel computed a point that is not on the curve")
    return convert_to_bytes(products)


def _check_validity(validity: Words) -> None:
    if not validity.all():
        raise InputError("elements has the identity or an invalid ristretto255 encoding")


def _decode_elements(kernel: Kernel, elements: bytes) -> Words:
    points, validity = kernel.decode_points(convert_to_columns(elements))
    _check_validity(validity)
    return points


def _divide_key(tag_key: bytes, divisor: int) -> bytes:
    """Python's integers are not constant-time, so libsodium's scalar arithmetic handles the key."""
    key = nacl.bindings.crypto_core_ed25519_scalar_reduce(tag_key + bytes(ELEMENT_BYTES))
    if secrets.compare_digest(key, bytes(ELEMENT_BYTES)):
        raise TagKeyMismatchError("the ristretto255 tag key is zero")
    return nacl.bindings.crypto_core_ed25519_scalar_mul(key, _encode_fraction(1, divisor))


def _encode_fraction(numerator: int, denominator: int) -> bytes:
    return (numerator * pow(denominator, -1, GROUP_ORDER) % GROUP_ORDER).to_bytes(ELEMENT_BYTES, "little")


def _draw_words(row_count: int, column_count: int) -> Words:
    """As windows, 252 random bits give a scalar within 2^-127 of uniform modulo GROUP_ORDER."""
    return np.frombuffer(secrets.token_bytes(8 * row_count * column_count), np.uint64).reshape(row_count, -1)


@functools.lru_cache(maxsize=8)
def _tabulate_base(kernel: Kernel, encoding: bytes, factor: int) -> Words:
    """Return the tables of `Kernel.add_base_multiples` for a public `factor` times a public element."""

    def multiply_points(points: Words, scalar: int) -> Words:
        return kernel.multiply_points(points, _encode_fraction(scalar + _WINDOW_OFFSET, 2))

    try:
        base = _decode_elements(kernel, encoding if len(encoding) == ELEMENT_BYTES else bytes(ELEMENT_BYTES))
    except InputError as error:
        raise TagKeyMismatchError(f"public_key={encoding.hex()} is not a ristretto255 element") from error
    window_bits, window_count = kernel.target.base_window_bits, kernel.target.base_window_count
    powers = np.tile(base, -(-window_count // GROUP_SIZE))
    for index in range(window_count):
        powers[:, index] = multiply_points(base, factor << index * window_bits)[:, 0]
    multiples = [
        kernel.encode_points(multiply_points(powers, digit)) for digit in range(1, 2**window_bits, 2)
    ]
    return kernel.tabulate_base(np.stack(multiples, axis=2).reshape(len(multiples[0]), -1))
