"""A simulated run whose uploads and downloads pass through the production codecs."""

import zlib

import ml_dtypes
import numpy as np
import simulate

from bodega.codec.rotation import decode_blocks, encode_blocks
from bodega.protocol.encodings import MIN_ENCODED_ELEMENTS, decode_rounded_slice, encode_rounded_slice
from bodega.protocol.quantization import dequantize_blocks, quantize_values

VERSIONS_PER_ROUND = 16


class EncodedRun(simulate.AsynchronousRun):
    def __init__(self, problem, rows, arguments, variant, min_element_count):
        super().__init__(problem, rows, arguments)
        self.upload_encoding, self.download_encoding = variant.split("/")
        self.codec_random = np.random.default_rng(arguments.seed)
        self.names = [
            name
            for name, values in problem.initial_weights.items()
            if values.dtype.kind == "f"
            and name not in problem.buffer_names
            and values.size >= min_element_count
        ]
        self.replica, self.anchor_round_index = problem.initial_weights, 0
        self.published = 0, self.encode_download(problem.initial_weights)

    def download_version(self, member):
        return self.published

    def upload_delta(self, delta):
        return delta | {name: self.round_values(delta[name], self.upload_encoding) for name in self.names}

    def finish_task(self, *arguments):
        weights = super().finish_task(*arguments)
        update_count = len(self.updates) - 1
        if weights and update_count % max(1, round(self.arguments.members / VERSIONS_PER_ROUND)) == 0:
            self.published = update_count, self.encode_download(weights)
        return weights

    def encode_download(self, weights):
        if not self.download_encoding.startswith("anchor"):
            return weights | {name: self.download_values(weights[name]) for name in self.names}
        anchor_bits, version_bits = self.download_encoding.removeprefix("anchor").split("-")
        if self.updates[-1] and self.updates[-1].weight.round_index > self.anchor_round_index:
            self.anchor_round_index = self.updates[-1].weight.round_index
            self.replica = self.add_difference(weights, int(anchor_bits))
        return self.add_difference(weights, int(version_bits[0]), version_bits.endswith("u"))

    def add_difference(self, weights, bit_count, is_unbiased=False):
        seed, result = self.codec_random.bytes(16), dict(weights)
        for name in self.names:
            base = self.replica[name]
            blocks = encode_blocks(weights[name], bit_count, seed, is_unbiased=is_unbiased, base=base)
            result[name] = decode_blocks(blocks, seed, np.empty_like(base), base=base)
        return result

    def download_values(self, values):
        """`bf16` is the production download, and `plain-bf16` leaves the low bits zero."""
        if self.download_encoding != "bf16":
            return self.round_values(values, self.download_encoding.removeprefix("plain-"))
        data = memoryview(bytes(encode_rounded_slice(b"", {"values": values}, ["values"])))
        # As in the client, all tasks that start from one version get the same low bits.
        random = np.random.default_rng(zlib.crc32(values.ravel()[:MIN_ENCODED_ELEMENTS]))
        return np.frombuffer(b"".join(decode_rounded_slice(data, random)), np.float32)

    def round_values(self, values, encoding):
        if encoding == "exact":
            return values
        if encoding == "bf16":
            return values.astype(ml_dtypes.bfloat16).astype(values.dtype)
        if encoding.startswith("rot"):
            number = self.anchor_round_index if encoding.endswith("shared") else len(self.updates)
            if encoding.endswith("shared") and self.updates[-1]:
                number = self.updates[-1].weight.round_index
            seed = f"{self.arguments.seed} {number}".encode()
            blocks = encode_blocks(values, int(encoding[3]), seed, is_unbiased=True)
            return decode_blocks(blocks, seed, np.empty_like(values))
        blocks = quantize_values(values, {"int8": "Q8", "int4": "Q4"}[encoding], self.codec_random)
        return dequantize_blocks(blocks, values.size)
