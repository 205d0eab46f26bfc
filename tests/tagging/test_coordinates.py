"""Evaluation on u coordinates, against affine arithmetic in Python integers and a dishonest service."""

import random

import pytest

from bodega.protocol.errors import InputError, InvariantError
from bodega.tagging import ristretto255
from bodega.tagging.kernel import stages
from bodega.tagging.kernel.field import SQRT_M1, P
from bodega.tagging.kernel.library import Kernel
from bodega.tagging.kernel.montgomery import A
from bodega.tagging.keys import compute_digests
from bodega.tagging.oprf import GROUP_ORDER, split_batch
from tests.tagging.key_cluster import compute_unblinded_elements

KEY = random.Random(1).randrange(GROUP_ORDER)
ORDER_8_COORDINATE = 325606250916557431795983626356110631294008115727848805560023387167927233504


def encode_integer(value):
    return value.to_bytes(32, "little")


def decode_point(element):
    u = int.from_bytes(element, "little")
    square = (u**3 + A * u**2 + u) % P
    root = pow(square, (P + 3) // 8, P)
    [v] = [v for v in (root, root * SQRT_M1 % P) if v * v % P == square]
    return u, v


def add_points(first, second):
    """None is the identity."""
    if first is None or second is None:
        return first or second
    (u, v), (u2, v2) = first, second
    if u == u2 and (v + v2) % P == 0:
        return None
    rise, run = (3 * u * u + 2 * A * u + 1, 2 * v) if u == u2 else (v2 - v, u2 - u)
    slope = rise * pow(run, -1, P) % P
    u3 = (slope * slope - A - u - u2) % P
    return u3, (slope * (u - u3) - v) % P


def multiply_point(point, scalar):
    product = None
    for bit in f"{scalar:b}":
        product = add_points(add_points(product, product), point if bit == "1" else None)
    return product


def compute_answer(element, key=KEY, addend=None):
    point = decode_point(element)
    u, v = add_points(multiply_point(point, key * pow(8, -1, GROUP_ORDER) % GROUP_ORDER), addend)
    return encode_integer(u | (2 * v * point[1] % P % 2) << 255)


def run_evaluation(texts):
    public_key = ristretto255.compute_public_key(encode_integer(KEY))
    batch = ristretto255.blind_digests(public_key, compute_digests(texts), as_coordinates=True)
    return batch, ristretto255.evaluate_coordinates(encode_integer(KEY), batch.elements)


def test_products_and_their_signs_match_affine_arithmetic(kernel):
    elements = compute_unblinded_elements([b"a", b"b"], as_coordinates=True)
    for key in (KEY, 1, 8, 64, GROUP_ORDER - 1, GROUP_ORDER - 64):
        expected = b"".join(compute_answer(element, key) for element in split_batch(elements))
        assert ristretto255.evaluate_coordinates(encode_integer(key), elements) == expected


def test_blinded_points_have_prime_order():
    """A component of low order would be one of the unkeyed hash, which blinding does not hide."""
    batch, _ = run_evaluation([bytes([number]) for number in range(12)])
    assert not any(multiply_point(decode_point(e), GROUP_ORDER) for e in split_batch(batch.elements)[:12])


def test_point_of_low_order_in_a_request_reveals_nothing_and_in_an_answer_changes_nothing():
    batch, answer = run_evaluation([b"text"])
    element, expected_keys = batch.elements[:32], batch.finalize_answer(answer)
    for multiple in range(1, 8):
        torsion = multiply_point(decode_point(encode_integer(ORDER_8_COORDINATE)), multiple)
        assert batch.finalize_answer(compute_answer(element, addend=torsion) + answer[32:]) == expected_keys
        mixed_element = encode_integer(add_points(decode_point(element), torsion)[0])
        assert ristretto255.evaluate_coordinates(encode_integer(KEY), mixed_element)[:31] == answer[:31]


def test_every_wrong_sign_is_detected():
    batch, answer = run_evaluation([b"a", b"b"])
    for end in range(32, len(answer) + 1, 32):
        with pytest.raises(InputError, match="check elements"):
            batch.finalize_answer(answer[: end - 1] + bytes([answer[end - 1] ^ 0x80]) + answer[end:])


def test_right_guess_of_an_input_causes_the_same_error_as_a_wrong_one(monkeypatch):
    """Without the product of the input's point, an answer unblinds to the identity."""
    encode_doubled_points, has_zeros = Kernel.encode_doubled_points, []

    def record_zeros(*arguments):
        encodings = encode_doubled_points(*arguments)
        has_zeros.append(not encodings.any(axis=0).all())
        return encodings

    monkeypatch.setattr(Kernel, "encode_doubled_points", record_zeros)
    batch, answer = run_evaluation([b"text"])
    guess = decode_point(compute_unblinded_elements([b"text"], as_coordinates=True))
    for divisor in (8, -8):  # One of them is right.
        addend = multiply_point(guess, KEY * pow(divisor, -1, GROUP_ORDER) % GROUP_ORDER)
        with pytest.raises(InputError, match="check elements"):
            batch.finalize_answer(compute_answer(batch.elements[:32], addend=addend) + answer[32:])
    assert any(has_zeros)


@pytest.mark.parametrize("value", [0, 1, P - 1, ORDER_8_COORDINATE, P + 9, 2**255 + 9])
def test_service_refuses_a_coordinate_of_low_order_or_not_canonical(kernel, value):
    with pytest.raises(InputError, match="elements has"):
        ristretto255.evaluate_coordinates(encode_integer(KEY), encode_integer(9) * 20 + encode_integer(value))


@pytest.mark.parametrize("value", [0, 2, P - 1, P + 9])
def test_client_refuses_a_product_on_the_twist_or_not_canonical(kernel, value):
    batch, answer = run_evaluation([b"text"])
    with pytest.raises(InputError, match="elements has"):
        batch.finalize_answer(encode_integer(value) + answer[32:])


def test_no_coordinate_is_taken_for_an_arithmetic_fault(kernel):
    """Half of them are on the twist. A fault would stop the service."""
    generator = random.Random(2)
    values = [*range(2, 50), *range(P - 50, P - 1), *(generator.randrange(P) for _ in range(100))]
    answer = ristretto255.evaluate_coordinates(encode_integer(KEY), b"".join(map(encode_integer, values)))
    assert bytes(32) not in split_batch(answer)


@pytest.mark.parametrize("element_index", range(4))
def test_fault_in_the_ladder_is_detected(kernel, monkeypatch, element_index):
    run_stage = Kernel._run_stage

    def run_faulty_stage(self, stage, *arguments):
        output = run_stage(self, stage, *arguments)
        if stage is stages.run_ladders:
            output[element_index * kernel.target.limb_count, 5] ^= 2**20
        return output

    monkeypatch.setattr(Kernel, "_run_stage", run_faulty_stage)
    with pytest.raises(InvariantError, match="not on the curve"):
        ristretto255.evaluate_coordinates(encode_integer(KEY), encode_integer(9) * 16)
