"""The two OPRF suites, without a network."""

import functools
import random

import numpy as np
import pytest
import rbcl

from bodega.protocol.errors import InputError, InvariantError, TagKeyMismatchError
from bodega.protocol.run.manifest import TagScheme
from bodega.tagging import libsodium, ristretto255, x25519
from bodega.tagging.kernel.field import P
from bodega.tagging.kernel.library import Kernel
from bodega.tagging.kernel.targets import GROUP_SIZE, TARGET_VARIABLE, list_supported_targets
from bodega.tagging.oprf import GROUP_ORDER, load_suite, split_batch
from tests.tagging.key_cluster import evaluate_batch

OPRF_SCHEMES = [TagScheme.RISTRETTO255, TagScheme.X25519]
ENCODINGS = [*((scheme, False) for scheme in OPRF_SCHEMES), (TagScheme.RISTRETTO255, True)]


def encode_integer(value):
    return value.to_bytes(32, "little")


def run_evaluation(suite, digests, as_coordinates=False):
    tag_key = suite.generate_key()
    batch = suite.blind_digests(suite.compute_public_key(tag_key), digests, as_coordinates)
    return batch, evaluate_batch(suite, tag_key, batch.elements, as_coordinates)


@pytest.mark.parametrize("count", [0, 1, 2, 50])
def test_batch_inversion_matches_single_inversions(count):
    generator = random.Random(count)
    scalars = [generator.randrange(1, 2**258) for _ in range(count)]
    assert x25519.invert_scalars(scalars) == [pow(scalar, -1, GROUP_ORDER) for scalar in scalars]


@pytest.mark.parametrize(("scheme", "as_coordinates"), ENCODINGS)
def test_blinds_are_fresh_and_do_not_affect_record_keys(kernel, scheme, as_coordinates):
    suite, digests = load_suite(scheme), random.Random(1).randbytes(32) * 101
    batch, answer = run_evaluation(suite, digests, as_coordinates)
    elements = split_batch(batch.elements + run_evaluation(suite, digests, as_coordinates)[0].elements)
    assert len(set(elements)) == len(elements)
    record_keys = batch.finalize_answer(answer)
    assert record_keys == record_keys[:16] * 101


@pytest.mark.parametrize(("scheme", "as_coordinates"), ENCODINGS)
def test_every_single_wrong_element_and_every_exchange_is_detected(scheme, as_coordinates):
    batch, answer = run_evaluation(load_suite(scheme), random.Random(2).randbytes(32 * 32), as_coordinates)
    products = split_batch(answer)
    for index, other_index in enumerate([*range(16, len(products)), *range(16)]):
        replaced, exchanged = list(products), list(products)
        replaced[index] = batch.elements[:32]
        exchanged[index], exchanged[other_index] = products[other_index], products[index]
        for wrong_products in (replaced, exchanged):
            with pytest.raises(InputError, match="the answer"):
                batch.finalize_answer(b"".join(wrong_products))


@pytest.mark.parametrize(("scheme", "as_coordinates"), ENCODINGS)
def test_consistent_answer_under_another_key_is_detected(scheme, as_coordinates):
    """The manifest's test tag cannot detect it, since a gateway supplies that at enrolment."""
    suite = load_suite(scheme)
    batch = suite.blind_digests(suite.compute_public_key(suite.generate_key()), bytes(32), as_coordinates)
    with pytest.raises(InputError, match="the answer"):
        batch.finalize_answer(evaluate_batch(suite, suite.generate_key(), batch.elements, as_coordinates))


def test_errors_that_cancel_in_a_plain_sum_are_detected():
    batch, answer = run_evaluation(load_suite(TagScheme.RISTRETTO255), bytes(32 * 32))
    products = split_batch(answer)
    products[3] = rbcl.crypto_core_ristretto255_add(products[3], ristretto255.GENERATOR)
    products[19] = rbcl.crypto_core_ristretto255_sub(products[19], ristretto255.GENERATOR)
    with pytest.raises(InputError, match="check elements"):
        batch.finalize_answer(b"".join(products))


def test_x25519_blinded_elements_are_never_on_the_twist():
    for element in split_batch(x25519.blind_digests(b"", random.Random(3).randbytes(32 * 64)).elements):
        u = int.from_bytes(element, "little")
        assert pow(u**3 + 486662 * u**2 + u, (P - 1) // 2, P) == 1


@pytest.mark.parametrize(
    ("scheme", "invalid_element"),
    [
        (TagScheme.RISTRETTO255, bytes(32)),  # The identity.
        (TagScheme.RISTRETTO255, encode_integer(1)),  # A negative field element.
        (TagScheme.RISTRETTO255, encode_integer(P + 3)),  # Not reduced.
        (TagScheme.RISTRETTO255, ristretto255.GENERATOR[:-1] + b"\xf6"),  # Valid but for the top bit.
        *((TagScheme.X25519, encode_integer(value)) for value in (0, 1, P - 1, P)),
    ],
)
def test_invalid_element_is_refused_on_both_sides(kernel, scheme, invalid_element):
    suite = load_suite(scheme)
    batch, answer = run_evaluation(suite, bytes(32 * 11))
    elements = answer[: 32 * 9] + invalid_element + answer[32 * 10 :]
    for evaluate_elements in (suite.evaluate_elements, libsodium.load_evaluator(scheme)):
        with pytest.raises(InputError, match="elements has"):
            evaluate_elements(suite.generate_key(), elements)
    with pytest.raises(InputError, match="elements has"):
        batch.finalize_answer(elements)


@pytest.mark.parametrize("scheme", OPRF_SCHEMES)
def test_answer_of_another_length_is_refused(scheme):
    batch, answer = run_evaluation(load_suite(scheme), bytes(32))
    with pytest.raises(InputError, match=f"has {len(answer) - 1} bytes, expected {len(answer)}"):
        batch.finalize_answer(answer[:-1])


def test_invalid_ristretto255_keys_are_refused():
    with pytest.raises(TagKeyMismatchError, match="is zero"):
        ristretto255.compute_public_key(encode_integer(GROUP_ORDER))
    for public_key in (b"", bytes(32), encode_integer(1)):
        with pytest.raises(TagKeyMismatchError, match="is not a ristretto255 element"):
            ristretto255.blind_digests(public_key, bytes(32))


@pytest.mark.parametrize(
    ("suite", "stage_name"),
    [
        *((ristretto255, name) for name in ["compress_blocks", "map_to_points", "combine_points"]),
        *((ristretto255, name) for name in ["add_base_multiples", "multiply_points"]),
        *((ristretto255, name) for name in ["decode_points", "encode_doubled_points"]),
        *((x25519, name) for name in ["map_to_coordinates", "run_ladders", "encode_products"]),
        *((ristretto255, name) for name in ["encode_points", "encode_coordinates", "run_ladders"]),
        *((ristretto255, name) for name in ["encode_signed_products", "decode_signed_products"]),
    ],
)
@pytest.mark.parametrize("target", list_supported_targets(), ids=lambda target: target.name)
def test_self_test_fails_with_one_faulty_lane_in_any_stage(monkeypatch, target, suite, stage_name):
    monkeypatch.setenv(TARGET_VARIABLE, target.name)
    # The lowest bit of a double is a fraction of a limb's unit, which may be rounded off without harm.
    run_stage, fault_mask = Kernel._run_stage, np.uint64(2**40 if target.has_double_limbs else 1)

    def run_faulty_stage(kernel, stage, *arguments):
        output = run_stage(kernel, stage, *arguments)
        output[1, column] ^= fault_mask * (stage.__name__ == stage_name)
        return output

    suite.run_self_test()
    monkeypatch.setattr(Kernel, "_run_stage", run_faulty_stage)
    monkeypatch.setattr("secrets.token_bytes", random.Random(0).randbytes)
    for column in range(GROUP_SIZE):  # noqa: B007
        with pytest.raises(InvariantError, match="kernel"):
            suite.run_self_test()


@pytest.mark.parametrize("target", list_supported_targets(), ids=lambda target: target.name)
def test_wrong_addends_fail_the_self_test_or_the_check_of_a_batch(monkeypatch, target):
    monkeypatch.setenv(TARGET_VARIABLE, target.name)
    run_stage, fault_mask = Kernel._run_stage, np.uint64(2**40 if target.has_double_limbs else 1)

    def run_faulty_stage(kernel, stage, *arguments):
        output = run_stage(kernel, stage, *arguments)
        output[1, columns] ^= fault_mask * (stage.__name__ == "prepare_addends")
        return output

    # The stage runs only for tables that are not cached, as in a process's first self-test.
    tabulate_base = functools.cache(ristretto255._tabulate_base.__wrapped__)
    monkeypatch.setattr(ristretto255, "_tabulate_base", tabulate_base)
    monkeypatch.setattr(Kernel, "_run_stage", run_faulty_stage)
    monkeypatch.setattr("secrets.token_bytes", random.Random(0).randbytes)
    for lane in range(GROUP_SIZE):
        columns = slice(lane, None, GROUP_SIZE)
        with pytest.raises(InvariantError, match="kernel"):
            ristretto255.run_self_test()
        tabulate_base.cache_clear()
    columns = slice(1)  # The self-test's few blinds may not use this entry.
    tag_key = ristretto255.generate_key()
    batch = ristretto255.blind_digests(ristretto255.compute_public_key(tag_key), bytes(32 * 1024))
    with pytest.raises(InputError, match=r"check elements|invalid ristretto255"):
        batch.finalize_answer(ristretto255.evaluate_elements(tag_key, batch.elements))
