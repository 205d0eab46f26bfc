import random

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

from bodega.protocol.errors import InputError
from bodega.protocol.tensors import (
    FLOAT_DTYPE_NAMES,
    UpdateValidator,
    decode_tensors,
    encode_tensors,
    encode_update,
    get_dtype,
    read_schema,
    validate_update,
    view_update,
)

MODEL = {"weight": np.zeros((2, 3), np.float32), "steps": np.zeros((), np.int64)}
SCHEMA = read_schema(encode_tensors(MODEL))


def test_any_memory_layout_round_trips_and_matches_the_library():
    base = np.arange(24.0).reshape(4, 6)
    delta = {
        "transposed": base.T,
        "strided": base[::2, ::-1],
        "broadcast": np.broadcast_to(np.int8(3), (2, 5)),
        "big_endian": np.arange(3, dtype=">i4"),
        "scalar": np.float32(2),
        "empty": np.zeros((0, 3), np.uint16),
    }
    data = encode_update(delta, b"salt")
    for tensors in (decode_tensors(data), safetensors.numpy.load(data)):
        assert tensors.keys() == delta.keys()
        assert all(np.array_equal(tensors[name], delta[name]) for name in delta)
    assert all(tensor.flags.writeable for tensor in decode_tensors(data).values())
    assert data != encode_update(delta, b"other salt")


@pytest.mark.parametrize(
    ("delta", "message"),
    [
        ({"a": [1.0]}, "'a' has type list"),
        ({"a": np.array(["text"])}, "'a' has dtype <U4"),
        ({"a": np.array([None])}, "'a' has dtype object"),
        ({1: np.zeros(1)}, "1 is not a valid tensor name"),
        (np.zeros(1), "got ndarray"),
    ],
)
def test_invalid_delta_is_refused(delta, message):
    with pytest.raises(InputError, match=message):
        encode_update(delta, b"")


@pytest.mark.parametrize(
    ("delta", "message"),
    [
        ({"weight": MODEL["weight"], "bias": np.zeros(1)}, r"missing \['steps'\], unexpected \['bias'\]"),
        (MODEL | {"weight": np.zeros((3, 2), np.float32)}, r"'weight'.*\(3, 2\).*\(2, 3\)"),
        (MODEL | {"weight": np.zeros((2, 3))}, "'weight'.*F64.*F32"),
    ],
)
def test_update_must_match_the_schema(delta, message):
    with pytest.raises(InputError, match=message):
        validate_update(SCHEMA, encode_update(delta, b""))


@pytest.mark.parametrize("dtype_name", FLOAT_DTYPE_NAMES)
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_values_must_be_finite(dtype_name, value):
    tensor = np.full(300_000, -ml_dtypes.finfo(get_dtype(dtype_name)).max, get_dtype(dtype_name))
    data = encode_update({"t": tensor}, b"")
    validate_update(read_schema(data), data)
    tensor[-1] = value
    with pytest.raises(InputError, match=r"'t'.*not finite"):
        validate_update(read_schema(data), encode_update({"t": tensor}, b""))


def test_damaged_bytes_are_refused_or_decode_to_the_schema():
    generator = random.Random(0)
    original = encode_update(MODEL, b"salt")
    for data in (*(original[:length] for length in range(len(original))), original + b"\0"):
        with pytest.raises(InputError):
            validate_update(SCHEMA, data)
    for _ in range(3000):
        data = bytearray(original)
        data[generator.randrange(len(data))] = generator.randrange(256)
        try:
            validate_update(SCHEMA, data)
        except InputError:
            continue
        assert read_schema(encode_tensors(decode_tensors(data))) == SCHEMA


@pytest.mark.parametrize("piece_bytes", [1, 7, 1000])
def test_norms_do_not_depend_on_how_the_bytes_arrive(piece_bytes):
    generator = np.random.default_rng(0)
    delta = {name: generator.normal(size=9).astype(get_dtype(name)) for name in FLOAT_DTYPE_NAMES}
    delta |= {"count": np.array([10**6]), "empty": np.zeros(0), "variance": np.array([3, 4], np.float32)}
    data = encode_update(delta, b"salt", ["variance"])
    validator = UpdateValidator(read_schema(data), len(data))
    for offset in range(0, len(data), piece_bytes):
        validator.check_bytes(data[offset : offset + piece_bytes])
    values = np.concatenate([delta[name].astype(np.float64) for name in FLOAT_DTYPE_NAMES])
    assert (validator.norm, validator.buffer_norm) == pytest.approx((np.linalg.norm(values), 5))


@pytest.mark.parametrize("scale", [0.0, 1e-30, 1e30])
def test_norm_of_a_bf16_delta_for_an_f32_model_survives_extreme_values(scale):
    delta = MODEL | {"weight": np.full((2, 3), scale, ml_dtypes.bfloat16)}
    norm, _ = validate_update(SCHEMA, view_update(delta, b""))
    assert norm == pytest.approx(scale * 6**0.5, rel=0.01, abs=0)
