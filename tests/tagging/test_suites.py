"""The two OPRF suites, without a network."""

import importlib.metadata
import logging
import random

import pytest

from bodega.protocol.errors import InputError
from bodega.protocol.manifest import TagScheme
from bodega.tagging import ristretto255, x25519
from bodega.tagging.crypto_mb import MultiBufferLibrary
from bodega.tagging.oprf import GROUP_ORDER, invert_scalars, load_suite, split_batch

OPRF_SCHEMES = [TagScheme.RISTRETTO255, TagScheme.X25519]
FIELD_PRIME = 2**255 - 19

# RFC 9497 (Davidson, Faz-Hernandez, Sullivan and Wood), appendix A.1.1: ristretto255-SHA512, OPRF mode.
RFC_KEY = "5ebcea5ee37023ccb9fc2d2019f9d7737be85591ae8652ffa9ef0f4d37063b0e"
RFC_BLIND = "64d37aed22a27f5191de1c1d69fadb899d8862b58eb4220029e036ec4c1f6706"
RFC_VECTORS = [
    (
        "00",
        "609a0ae68c15a3cf6903766461307e5c8bb2f95e7e6550e1ffa2dc99e412803c",
        "7ec6578ae5120958eb2db1745758ff379e77cb64fe77b0b2d8cc917ea0869c7e",
        "527759c3d9366f277d8c6020418d96bb393ba2afb20ff90df23fb7708264e2f3"
        "ab9135e3bd69955851de4b1f9fe8a0973396719b7912ba9ee8aa7d0b5e24bcf6",
    ),
    (
        "5a" * 17,
        "da27ef466870f5f15296299850aa088629945a17d1f5b7f5ff043f76b3c06418",
        "b4cbf5a4f1eeda5a63ce7b77c7d23f461db3fcab0dd28e4e17cecb5c90d02c25",
        "f4a74c9c592497375e796aa837e907b1a045d34306a749db9f34221f7e750cb4"
        "f2a6413a6bf6fa5e19ba6348eb673934a722a7ede2e7621306d18951e7cf2c73",
    ),
]


def encode_field_element(value):
    return value.to_bytes(32, "little")


@pytest.mark.parametrize("vector", RFC_VECTORS)
def test_ristretto255_matches_rfc_9497(vector):
    message, blinded_element, evaluated_element, output = map(bytes.fromhex, vector)
    batch = ristretto255.blind_inputs([message], [int.from_bytes(bytes.fromhex(RFC_BLIND), "little")])
    assert batch.elements == blinded_element
    assert ristretto255.evaluate_elements(bytes.fromhex(RFC_KEY), blinded_element) == evaluated_element
    assert ristretto255.finalize_inputs([message], batch.unblinding_scalars, evaluated_element) == [output]


@pytest.mark.parametrize("count", [0, 1, 2, 50])
def test_batch_inversion_matches_single_inversions(count):
    generator = random.Random(count)
    scalars = [generator.randrange(1, 2**258) for _ in range(count)]
    assert invert_scalars(scalars) == [pow(scalar, -1, GROUP_ORDER) for scalar in scalars]


@pytest.mark.parametrize("scheme", OPRF_SCHEMES)
def test_blinds_are_fresh_and_do_not_affect_record_keys(scheme):
    suite = load_suite(scheme)
    tag_key = suite.generate_key()
    digests = random.Random(1).randbytes(32) * 101
    elements, scalars = suite.blind_digests(digests)
    assert len(set(split_batch(elements + suite.blind_digests(digests).elements))) == 202
    record_keys = suite.finalize_elements(digests, scalars, suite.evaluate_elements(tag_key, elements))
    assert record_keys == record_keys[:16] * 101


def test_x25519_unblinding_equals_direct_evaluation():
    tag_key = x25519.generate_key()
    digests = random.Random(2).randbytes(32 * 300)
    elements, scalars = x25519.blind_digests(digests)
    unblinded_elements = x25519.multiply_elements(scalars, x25519.evaluate_elements(tag_key, elements))
    assert unblinded_elements == x25519.evaluate_elements(tag_key, x25519.map_digests(digests))


@pytest.mark.parametrize("tag_key", [bytes(32), b"\xff" * 32, random.Random(4).randbytes(32)])
def test_x25519_key_factors_are_fresh_and_multiply_like_the_key(tag_key):
    element = x25519.map_digests(bytes(32))
    factor_pairs = [x25519.split_key(tag_key) for _ in range(30)]
    assert len({factor for pair in factor_pairs for factor in pair}) == 60
    multiply = x25519.multiply_with_libsodium
    products = {multiply(second, multiply(first, element)) for first, second in factor_pairs}
    assert products == {multiply(tag_key, element)}


def test_multi_buffer_library_never_receives_the_key(monkeypatch):
    received_scalars = []

    def record_scalars(scalars, elements):
        received_scalars.extend(split_batch(scalars))
        return x25519.multiply_with_libsodium(scalars, elements)

    tag_key, element = x25519.generate_key(), x25519.map_digests(bytes(32))
    monkeypatch.setattr(x25519, "_multiply", record_scalars)
    assert x25519.evaluate_elements(tag_key, element) == x25519.multiply_with_libsodium(tag_key, element)
    assert len(set(received_scalars) - {tag_key}) == 2


def test_x25519_blinded_elements_are_never_on_the_twist():
    elements = x25519.blind_digests(random.Random(3).randbytes(32 * 64)).elements
    for element in split_batch(elements):
        u = int.from_bytes(element, "little")
        assert pow(u**3 + 486662 * u**2 + u, (FIELD_PRIME - 1) // 2, FIELD_PRIME) == 1


@pytest.mark.parametrize(
    ("scheme", "invalid_element"),
    [
        (TagScheme.RISTRETTO255, bytes(32)),  # The identity.
        (TagScheme.RISTRETTO255, encode_field_element(1)),  # A negative field element.
        (TagScheme.RISTRETTO255, encode_field_element(FIELD_PRIME + 3)),  # Not reduced.
        (TagScheme.RISTRETTO255, bytes.fromhex(RFC_VECTORS[0][1][:-2] + "bc")),  # Valid but for the top bit.
        (TagScheme.X25519, bytes(32)),
        (TagScheme.X25519, encode_field_element(1)),
        (TagScheme.X25519, encode_field_element(FIELD_PRIME - 1)),
        (TagScheme.X25519, encode_field_element(FIELD_PRIME)),
    ],
)
def test_invalid_element_is_refused_on_both_sides(scheme, invalid_element):
    suite = load_suite(scheme)
    digests = bytes(32 * 11)
    elements, scalars = suite.blind_digests(digests)
    elements = elements[: 32 * 9] + invalid_element + elements[32 * 10 :]
    with pytest.raises(InputError, match="elements has"):
        suite.evaluate_elements(suite.generate_key(), elements)
    with pytest.raises(InputError, match="elements has"):
        suite.finalize_elements(digests, scalars, elements)


@pytest.mark.parametrize("scheme", OPRF_SCHEMES)
def test_batches_of_different_lengths_are_refused(scheme):
    with pytest.raises(InputError, match="32 bytes of scalars do not match 64 bytes"):
        load_suite(scheme).finalize_elements(bytes(32), bytes(32), bytes(64))


@pytest.mark.parametrize("element_count", [0, 1, 7, 8, 9, 203])
def test_crypto_mb_matches_libsodium(element_count):
    multiplier = x25519.select_multiplier()
    if multiplier is x25519.multiply_with_libsodium:
        pytest.skip("needs the crypto-mb extra and AVX-512 IFMA")
    generator = random.Random(element_count)
    scalars, elements = generator.randbytes(32 * element_count), generator.randbytes(32 * element_count)
    assert multiplier(scalars, elements) == x25519.multiply_with_libsodium(scalars, elements)


def test_library_with_one_faulty_lane_fails_the_self_test(monkeypatch, caplog):
    class FaultyLibrary:
        def multiply_elements(self, scalars, elements):
            products = x25519.multiply_with_libsodium(scalars, elements)
            return products and products[: 32 * 5] + bytes(32) + products[32 * 6 :]

    monkeypatch.setattr(x25519, "MultiBufferLibrary", FaultyLibrary)
    with caplog.at_level(logging.WARNING):
        assert x25519.select_multiplier() is x25519.multiply_with_libsodium
    assert "failed its self-test" in caplog.text


def test_distribution_without_the_library_is_reported(monkeypatch):
    monkeypatch.setattr(importlib.metadata, "files", lambda name: [])
    with pytest.raises(OSError, match="has no file"):
        MultiBufferLibrary()
    assert x25519.select_multiplier() is x25519.multiply_with_libsodium
