"""The compiled kernel of every target against the RFCs' vectors, libsodium and hashlib."""

import hashlib
import itertools
import os
import random

import nacl.bindings
import numpy as np
import pytest
import rbcl

from bodega.protocol.errors import InputError, InvariantError
from bodega.protocol.run.manifest import TagScheme
from bodega.tagging import libsodium, ristretto255, x25519
from bodega.tagging.kernel.field import SQRT_M1, P
from bodega.tagging.kernel.library import convert_to_bytes, convert_to_columns
from bodega.tagging.oprf import GROUP_ORDER, split_batch
from tests.tagging import rfc_vectors
from tests.tagging.key_cluster import evaluate_batch

RANDOM_COUNT = int(os.environ.get("BODEGA_DIFFERENTIAL_COUNT", 256))  # Raise it for a long run.


def encode_integer(value):
    return value.to_bytes(32, "little")


def list_edge_encodings():
    """Values near 0, P, 2^256 and each limb boundary, and their negatives."""
    centers = [0, P, 2**256, SQRT_M1, *(2 ** -(-51 * index // 2) for index in range(1, 11))]
    values = [center + distance for center in centers for distance in range(-20, 21)]
    return [encode_integer(value % 2**256) for value in [*values, *(P - value for value in values)]]


def create_elements(generator, count):
    return [rbcl.crypto_core_ristretto255_from_hash(generator.randbytes(64)) for _ in range(count)]


def is_accepted_by_libsodium(scheme, element):
    try:
        return bool(libsodium.load_evaluator(scheme)(encode_integer(1), element))
    except InputError:
        return False


@pytest.mark.parametrize("vector", rfc_vectors.OPRF_VECTORS)
def test_oprf_matches_rfc_9497(kernel, vector):
    message, blinded_element, evaluated_element, output = map(bytes.fromhex, vector)
    key = bytes.fromhex(rfc_vectors.OPRF_KEY)
    assert ristretto255.evaluate_elements(key, blinded_element) == evaluated_element
    public_key = ristretto255.compute_public_key(key)
    for as_coordinates in (False, True):
        batch = ristretto255.blind_inputs(public_key, message, len(message), as_coordinates, 64)
        assert (
            batch.finalize_answer(evaluate_batch(ristretto255, key, batch.elements, as_coordinates)) == output
        )


def test_group_matches_rfc_9496(kernel):
    multiples = [ristretto255.compute_public_key(encode_integer(n)).hex() for n in range(1, 16)]
    assert multiples == rfc_vectors.GENERATOR_MULTIPLES
    _, validity = kernel.decode_points(
        convert_to_columns(bytes.fromhex("".join(rfc_vectors.INVALID_ENCODINGS)))
    )
    assert not validity.any()
    inputs, outputs = (
        bytes.fromhex("".join(column)) for column in zip(*rfc_vectors.DERIVATIONS, strict=True)
    )
    points = kernel.map_to_points(convert_to_columns(inputs, 8))
    assert convert_to_bytes(kernel.encode_points(points)).startswith(outputs)


def test_decoding_accepts_what_libsodium_accepts(kernel):
    generator = random.Random(1)
    encodings = list_edge_encodings() + [generator.randbytes(32) for _ in range(4 * RANDOM_COUNT)]
    expected = [is_accepted_by_libsodium(TagScheme.RISTRETTO255, encoding) for encoding in encodings]
    points, validity = kernel.decode_points(convert_to_columns(b"".join(encodings)))
    assert validity[: len(encodings)].tolist() == expected
    assert 50 < sum(expected) < len(expected) / 2
    round_trips = split_batch(convert_to_bytes(kernel.encode_points(points)))
    assert list(itertools.compress(round_trips, expected)) == list(itertools.compress(encodings, expected))


@pytest.mark.parametrize("scheme", [TagScheme.RISTRETTO255, TagScheme.X25519])
def test_products_match_libsodium(kernel, scheme):
    suite, generator = {"ristretto255": ristretto255, "x25519": x25519}[scheme], random.Random(2)
    elements = [item for item in list_edge_encodings() if is_accepted_by_libsodium(scheme, item)]
    elements = b"".join(create_elements(generator, RANDOM_COUNT) + elements)
    edge_keys = [1, 2, 8, 16, 2**252, 2**255 - 1, GROUP_ORDER - 1, GROUP_ORDER + 1, GROUP_ORDER // 2]
    cases = [(generator.randrange(GROUP_ORDER), elements), *((key, elements[-320:]) for key in edge_keys)]
    for key, batch in cases:
        expected = libsodium.load_evaluator(scheme)(encode_integer(key), batch)
        assert suite.evaluate_elements(encode_integer(key), batch) == expected


def test_map_matches_libsodium(kernel):
    generator = random.Random(3)
    halves = list_edge_encodings()
    inputs = [*map(bytes.__add__, halves[::2], halves[1::2]), bytes(64), b"\xff" * 64]
    inputs += [generator.randbytes(64) for _ in range(RANDOM_COUNT)]
    encodings = kernel.encode_points(kernel.map_to_points(convert_to_columns(b"".join(inputs), 8)))
    assert convert_to_bytes(encodings).startswith(
        b"".join(map(rbcl.crypto_core_ristretto255_from_hash, inputs))
    )


def multiply_by_windows(windows, window_count, element):
    scalar = (2 * (windows % 16**window_count) - (16**window_count - 1)) % GROUP_ORDER
    return rbcl.crypto_scalarmult_ristretto255_allow_scalar_zero(encode_integer(scalar), element)


def test_base_multiples_match_libsodium_for_every_table_entry(kernel):
    generator, target = random.Random(6), kernel.target
    window_bits, word_count = target.base_window_bits, target.base_scalar_word_count
    offsets = [
        64 * word + bit for word in range(word_count) for bit in range(0, 65 - window_bits, window_bits)
    ]
    offsets = offsets[: target.base_window_count]
    windows = [sum(window << offset for offset in offsets) for window in range(2**window_bits)]
    windows += [generator.getrandbits(64 * word_count) for _ in range(48)]
    base, *elements = create_elements(generator, 1 + len(windows))
    expected = []
    for element, value in zip(elements, windows, strict=True):
        digits = [2 * ((value >> offset) % 2**window_bits) - (2**window_bits - 1) for offset in offsets]
        scalar = sum(digit << window_bits * index for index, digit in enumerate(digits))
        product = rbcl.crypto_scalarmult_ristretto255(encode_integer(scalar % GROUP_ORDER), base)
        expected.append(rbcl.crypto_core_ristretto255_sub(element, product))
    points, _ = kernel.decode_points(convert_to_columns(b"".join(elements)))
    scalars = b"".join(value.to_bytes(8 * word_count, "little") for value in windows)
    tables = ristretto255._tabulate_base(kernel, base, -1)
    sums = kernel.add_base_multiples(points, convert_to_columns(scalars, word_count), tables)
    assert len(offsets) * window_bits == 252
    assert split_batch(convert_to_bytes(kernel.encode_points(sums))) == expected


def test_combinations_match_libsodium(kernel):
    generator = random.Random(4)
    elements = create_elements(generator, 64)
    windows = [digit * (16**64 // 15) for digit in range(16)] + [
        generator.getrandbits(256) for _ in range(48)
    ]
    window_columns = convert_to_columns(b"".join(map(encode_integer, windows)))
    points, _ = kernel.decode_points(convert_to_columns(b"".join(elements)))
    expected = [bytes(32)] * 16
    for index, (element, value) in enumerate(zip(elements, windows, strict=True)):
        term = multiply_by_windows(value, 8, element)
        expected[index % 16] = rbcl.crypto_core_ristretto255_add(expected[index % 16], term)
    combinations = kernel.combine_points(points, window_columns[:1])
    assert split_batch(convert_to_bytes(kernel.encode_points(combinations))) == expected


def test_x25519_with_one_scalar_per_lane_matches_libsodium(kernel):
    generator = random.Random(5)
    scalars, elements = (generator.randbytes(32 * RANDOM_COUNT) for _ in range(2))
    expected = map(nacl.bindings.crypto_scalarmult, split_batch(scalars), split_batch(elements))
    assert x25519.multiply_elements(scalars, elements) == b"".join(expected)


def test_elligator_2_matches_monocypher(kernel):
    """The hash is of the results of crypto_elligator_map in Monocypher 4.0.3."""
    generator = random.Random(5)
    hashes = [*map(encode_integer, [0, 1, 2**254 - 1, 2**254, P - 1, P, 2**256 - 1])]
    hashes += [generator.randbytes(32) for _ in range(505)]
    coordinates = convert_to_bytes(kernel.map_to_coordinates(convert_to_columns(b"".join(hashes))))
    expected_hash = "be7f94e62f6756a39af07b4252dd2ca94c72083be053a97897dab0f12c95c261"
    assert hashlib.sha256(coordinates).hexdigest() == expected_hash


@pytest.mark.parametrize("length", [1, 111, 112, 127, 128, 239, 240, 300])
@pytest.mark.parametrize("prefix", [b"", b"x" * 131], ids=len)
def test_sha512_matches_hashlib(kernel, length, prefix):
    messages = np.random.default_rng(length).integers(0, 256, (32, length), np.uint8)
    expected = b"".join(hashlib.sha512(prefix + message.tobytes()).digest() for message in messages)
    digests = kernel.compute_sha512(prefix, ristretto255.convert_inputs(messages.tobytes(), length))
    assert convert_to_bytes(digests.words.byteswap()) == expected


@pytest.mark.parametrize("shape", [(4, 0), (4, 15), (3, 16), (16,)])
def test_array_of_another_shape_is_refused(kernel, shape):
    with pytest.raises(InvariantError, match="expected 4 rows"):
        kernel.decode_points(np.zeros(shape, np.uint64))
