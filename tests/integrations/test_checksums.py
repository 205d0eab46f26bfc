"""Batching changes no tensor's checksum, and bounds the operator calls and the temporary memory."""

# ruff: noqa: E402
import numpy as np
import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from bodega import InputError
from bodega.client.training import checksums
from bodega.client.training.checksums import (
    _MAX_BATCH_BYTES,
    _get_multipliers,
    compute_checksums,
    list_sample_indices,
    scan_tensors,
)

SHAPES = [(), (0,), (3, 0), (1,), (64, 64), (4097,), (16, 512), (3, 5, 23, 29), (700, 1001)]
DTYPES = [torch.float32, torch.bfloat16, torch.float16, torch.float64, torch.complex64, torch.float8_e4m3fn]


@pytest.fixture(autouse=True, params=["host", "device"])
def scanner(request, monkeypatch):
    """The code for accelerators runs on CPU tensors too."""
    monkeypatch.setattr(checksums, "are_on_host", lambda _: request.param == "host")


def get_bits(tensor):
    return tensor.detach().view(getattr(torch, f"int{8 * tensor.itemsize}"))


def create_tensor(shape, dtype, generator):
    """Random bits include NaNs with payloads and subnormal values."""
    values = generator.integers(256, size=(int(np.prod(shape)) + 1) * dtype.itemsize, dtype=np.uint8)
    return torch.from_numpy(values).view(dtype)[1:].view(shape)


def compute_expected_checksum(tensor):
    bits = get_bits(tensor).numpy().reshape(-1)
    if len(bits) > 4096:
        block_starts = np.arange(0, len(bits), 1 << (len(bits) // 4096).bit_length())
        bits = np.add.reduceat(bits, block_starts, dtype=bits.dtype)
    return int((bits * _get_multipliers(tensor.device).numpy()[: len(bits)]).sum())


class OperatorRecorder(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.call_count = self.max_result_bytes = 0

    def __torch_dispatch__(self, operator, types, args=(), kwargs=None):
        result = operator(*args, **(kwargs or {}))
        self.call_count += 1
        if not operator.is_view:
            self.max_result_bytes = max(self.max_result_bytes, result.nbytes)
        return result


@pytest.mark.parametrize("has_autocast", [False, True])
def test_checksums_of_mixed_tensors_equal_the_reference(has_autocast):
    generator = np.random.default_rng(0)
    tensors = [create_tensor(shape, dtype, generator) for shape in SHAPES * 2 for dtype in DTYPES]
    tensors += [tensor.T for tensor in tensors if tensor.ndim == 2]
    tensors += [tensor[::2] for tensor in tensors if tensor.ndim == 1]
    tensors += [tensor.to(memory_format=torch.channels_last) for tensor in tensors if tensor.ndim == 4]
    tensors += [create_tensor((64, 64), torch.float32, generator) for _ in range(100)]  # Several batches.
    parameters = [torch.nn.Parameter(tensors[index]) for index in generator.permutation(len(tensors))]
    expected = list(map(compute_expected_checksum, parameters))
    with torch.autocast("cpu", torch.bfloat16, enabled=has_autocast):
        assert compute_checksums(iter(parameters)).tolist() == expected
        assert [int(compute_checksums([parameter])) for parameter in parameters] == expected


def test_changed_bit_changes_only_the_checksum_of_its_tensor():
    tensors = [torch.ones(shape) for shape in [(3, 2000), (2000, 3)] * 4]
    for index, tensor in enumerate(tensors):
        previous_checksums = compute_checksums(tensors)
        get_bits(tensor)[-1, -1] ^= 1
        assert (compute_checksums(tensors) != previous_checksums).nonzero().tolist() == [[index]]


def test_adapter_needs_fewer_operator_calls_than_it_has_tensors():
    tensors = [torch.zeros(shape) for shape in [(16, 128), (448, 16)] * 224]
    with OperatorRecorder() as recorder:
        compute_checksums(tensors)
    assert 0 < recorder.call_count < len(tensors)


@pytest.mark.parametrize("scanner", ["device"], indirect=True)
def test_temporary_tensors_are_bounded():
    tensors = [torch.zeros(shape) for shape in [(16, 4096)] * 192 + [(4096, 2100)] * 2]
    with OperatorRecorder() as recorder:
        compute_checksums(tensors)
    assert 0 < recorder.max_result_bytes <= _MAX_BATCH_BYTES


@pytest.mark.parametrize("needs_checksums", [False, True])
def test_samples_have_the_values_at_the_listed_indices(needs_checksums):
    dtypes = [torch.float32, torch.bfloat16, torch.float16]
    tensors = [torch.randn(shape).to(dtype) for shape in SHAPES * 2 if 0 not in shape for dtype in dtypes]
    tensors += [tensor.T for tensor in tensors if tensor.ndim == 2]
    expected = [tensor.flatten()[list_sample_indices(tensor.numel(), 100)].tolist() for tensor in tensors]
    assert scan_tensors(tensors, 100, needs_checksums).samples.tolist() == expected


@pytest.mark.parametrize("scanner", ["host"], indirect=True)
@pytest.mark.parametrize("offset", [0, 50])
def test_freed_memory_is_not_read(offset):
    (tensor := torch.ones(100)[offset:]).untyped_storage().resize_(0)
    with pytest.raises(InputError, match="freed"):
        compute_checksums([tensor])
