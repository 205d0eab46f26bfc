"""An encoder of rotated blocks in PyTorch, for the device of the trained tensors, beside the host's kernel.

    python experiments/device_encoder.py cuda  # Or cpu.

It prints the seconds and the relative error of both. See journal/connector-overhead.md.
"""

import functools
import logging
import random
import sys
import time
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from bodega.client.models.model import ModelTensor
from bodega.client.training.rotated_delta import RotatedDelta
from bodega.codec.deltas import decode_delta
from bodega.codec.rotation import decode_blocks, encode_blocks
from bodega.integrations.model.model_tensors import convert_to_array, view_as_tensor
from bodega.protocol.model.rotated_blocks import (
    MIN_SCALE,
    QUANTIZER_STEPS,
    ROTATED_BLOCK_ELEMENTS,
    ROTATED_DTYPES,
    SIGN_PERIOD_BLOCKS,
    compute_tensor_start,
    count_rotated_blocks,
    derive_sign_bits,
    get_bit_count,
)

logger = logging.getLogger(__name__)

PIECE_ELEMENTS = 2**22  # A piece needs a few F32 temporaries of this size on the device.

_SAMPLE_BLOCK_COUNT = 8
_MAX_SAMPLE_BIAS = 0.02  # Allows for matrix products in TF32 or BF16.
_MAX_SAMPLE_ERROR_RATIO = 1.25  # Relative to the error of the host's encoder.


class DeltaEncoder:
    """Encodes the deltas of one update as rotated blocks.

    The host decodes samples of each piece that a device has encoded. After a wrong one, or an error such as
    running out of device memory, the host encodes that piece and all later ones.
    """

    def __init__(self, seed: bytes, uses_device: bool) -> None:
        self._seed = seed
        self._random = random.Random(seed)
        self._rotations: dict[torch.device, _DeviceRotation] = {}
        self._has_device_failed = not uses_device

    def encode_tensor(
        self,
        name: str,
        trained: torch.Tensor,
        base: ModelTensor | NDArray[Any],
        bit_count: int,
        blocks: NDArray[Any] | None = None,
    ) -> RotatedDelta:
        """The result is written to `blocks`, or else to a new array."""
        values, base = (
            trained.detach().reshape(-1),
            base if isinstance(base, ModelTensor) else base.reshape(-1),
        )
        if blocks is None:
            blocks = np.empty(count_rotated_blocks(base.size), ROTATED_DTYPES[bit_count])
        for offset in range(0, base.size, PIECE_ELEMENTS):
            piece, start = slice(offset, offset + PIECE_ELEMENTS), compute_tensor_start(name) + offset
            output = blocks[offset // ROTATED_BLOCK_ELEMENTS : piece.stop // ROTATED_BLOCK_ELEMENTS]
            base_values = np.require(base[piece], requirements="W")  # PyTorch warns of a read-only array.
            if not self._try_device(values[piece], base_values, start, output):
                output[:] = self._encode_on_host(
                    convert_to_array(values[piece]), base_values, start, bit_count
                )
        return RotatedDelta(blocks, self._seed, tuple(trained.shape))

    def _encode_on_host(
        self, values: NDArray[Any], base: NDArray[Any] | None, start: int, bit_count: int
    ) -> NDArray[Any]:
        return encode_blocks(values, bit_count, self._seed, is_unbiased=True, base=base, start=start)

    def _try_device(self, values: torch.Tensor, base: NDArray[Any], start: int, output: NDArray[Any]) -> bool:
        """Return whether the device has written the verified blocks of `values - base` to `output`."""
        if self._has_device_failed:
            return False
        device = values.device
        try:
            with torch.autocast(device.type, enabled=False):
                if device not in self._rotations:
                    self._rotations[device] = _DeviceRotation(self._seed, device)
                self._rotations[device].encode_piece(values, base, start, output)
            for block_index in (
                self._random.randrange(len(output)),
                max(0, len(output) - _SAMPLE_BLOCK_COUNT),
            ):
                offset = block_index * ROTATED_BLOCK_ELEMENTS
                sample = slice(offset, offset + _SAMPLE_BLOCK_COUNT * ROTATED_BLOCK_ELEMENTS)
                expected = np.subtract(convert_to_array(values[sample]), base[sample], dtype=np.float32)
                self._check_sample(output[block_index:], expected, start + offset)
        except RuntimeError as error:
            logger.warning("encoding the update on %s failed, so the host encodes it: %s", device, error)
            self._has_device_failed = True
        return not self._has_device_failed

    def _check_sample(self, blocks: NDArray[Any], expected: NDArray[Any], start: int) -> None:
        """The error of an unbiased encoding is orthogonal to the `expected` values."""
        errors, host_errors = (
            decode_blocks(encoded, self._seed, np.empty_like(expected), start=start) - expected.astype(float)
            for encoded in (blocks, self._encode_on_host(expected, None, start, get_bit_count(blocks)))
        )
        norm = np.linalg.norm(expected.astype(float))
        # The host's error is nearly 0 if a mask leaves one value.
        max_error = _MAX_SAMPLE_ERROR_RATIO * np.linalg.norm(host_errors) + _MAX_SAMPLE_BIAS * norm
        if not (
            abs((errors - host_errors) @ expected) <= _MAX_SAMPLE_BIAS * norm**2
            and np.linalg.norm(errors) <= max_error
        ):
            raise RuntimeError("a sample of its blocks does not decode to the difference of the weights")


class _DeviceRotation:
    def __init__(self, seed: bytes, device: torch.device) -> None:
        bits = np.unpackbits(derive_sign_bits(seed), axis=1, bitorder="little")
        signs, hadamard = 1 - 2 * bits.astype(np.float32), _create_hadamard_matrix()
        self._matrix = torch.from_numpy((hadamard * signs[0]) @ hadamard).to(device)
        self._outer_signs = torch.from_numpy(signs[1:]).to(device)
        self._bit_offsets = torch.arange(8, dtype=torch.uint8, device=device)

    def encode_piece(
        self, values: torch.Tensor, base: NDArray[Any], start: int, output: NDArray[Any]
    ) -> None:
        bit_count, device = get_bit_count(output), values.device
        rows = torch.zeros((len(output), ROTATED_BLOCK_ELEMENTS), dtype=torch.float32, device=device)
        rows.view(-1)[: len(values)].copy_(values).sub_(view_as_tensor(base).to(device))
        masks = rows != 0
        is_masked = ~masks.all(1)
        is_masked[-1] = ~masks[-1, : (len(values) - 1) % ROTATED_BLOCK_ELEMENTS + 1].all()  # Without padding.
        is_masked &= bit_count > 1
        # With a largest magnitude of 1 in each block, no square overflows or underflows.
        magnitudes = rows.abs().amax(1)
        rows /= magnitudes.clamp(min=MIN_SCALE)[:, None]
        first_row = start // ROTATED_BLOCK_ELEMENTS % SIGN_PERIOD_BLOCKS
        rows *= self._outer_signs[
            torch.arange(first_row, first_row + len(rows), device=device) % SIGN_PERIOD_BLOCKS
        ]
        square_sums, rotated = rows.square().sum(1), rows @ self._matrix
        steps = (ROTATED_BLOCK_ELEMENTS * square_sums.clamp(min=1)).sqrt()
        steps *= torch.where(is_masked, QUANTIZER_STEPS[max(1, bit_count - 1)], QUANTIZER_STEPS[bit_count])
        half_counts = torch.where(is_masked, 2.0 ** (bit_count - 2), 2.0 ** (bit_count - 1)).float()[:, None]
        torch.div(rotated, steps[:, None], out=rows).floor_().clamp_(-half_counts, half_counts - 1)
        codes, levels = rows.add_(half_counts).to(torch.uint8), rows.mul_(2).sub_(2 * half_counts - 1)
        codes |= (masks & is_masked[:, None]).to(torch.uint8) << (bit_count - 1)
        scales = square_sums / levels.mul_(rotated).sum(1) * magnitudes  # NaN if a value is not finite.
        is_zero = (magnitudes < MIN_SCALE) | (scales < MIN_SCALE)
        scales = torch.where(is_masked, -scales, scales).masked_fill_(is_zero, 0)
        octets = codes.view(len(codes), -1, 8)
        planes = [
            (((octets >> bit) & 1) << self._bit_offsets).sum(2, dtype=torch.uint8) for bit in range(bit_count)
        ]
        output["scale"], output["planes"] = convert_to_array(scales), convert_to_array(torch.stack(planes, 1))


@functools.cache
def _create_hadamard_matrix() -> NDArray[np.float32]:
    indexes = np.arange(ROTATED_BLOCK_ELEMENTS)
    return np.where(np.bitwise_count(indexes[:, None] & indexes) % 2, -1, 1).astype(np.float32)


def compare_encoders(device: str, tensor_count: int, value_count: int) -> None:
    base = torch.randn(value_count)
    trained = (base + 1e-3 * torch.randn_like(base)).to(device)
    expected = (trained.cpu() - base).numpy()
    for uses_device in [True, False] * 4:  # The first pair includes the warm-up.
        encoder, start_time = DeltaEncoder(b"seed", uses_device), time.perf_counter()
        for _ in range(tensor_count):
            blocks = encoder.encode_tensor("name", trained, base.numpy(), 2).blocks
        seconds = time.perf_counter() - start_time
        error = np.linalg.norm(
            decode_delta("name", blocks, value_count, b"seed") - expected
        ) / np.linalg.norm(expected)
        print(f"{tensor_count=} {value_count=} {uses_device=} {seconds=:.3f} {error=:.4f}")


if __name__ == "__main__":
    compare_encoders(sys.argv[1], 448, 256)  # Almost only the cost of the calls.
    compare_encoders(sys.argv[1], 448, 93_696)  # A rank 16 adapter of an 8B model.
    compare_encoders(sys.argv[1], 48, 2_583_333)
