"""A simulated run whose uploads and downloads pass through the production codecs.

An upload is a value of `--upload-encoding`. With the suffix `-shared`, all updates of a round have one seed.
A download is `exact`, `bf16`, `plain-bf16` (without random low bits) or `differences`. `differences-S-V` has
S bits for the step between two anchors, and V bits for a version.
"""

import collections
import math
import zlib

import numpy as np
import simulate

from bodega.codec import differences
from bodega.codec.deltas import decode_delta, encode_delta
from bodega.protocol.encodings import decode_rounded_slice, encode_rounded_slice, round_to_bf16
from bodega.protocol.manifest import Encoding
from bodega.protocol.tensors import describe_tensors

VERSIONS_PER_ROUND = 16
DEFAULT_VARIANT = "rotated2/differences"


class EncodedRun(simulate.AsynchronousRun):
    def __init__(self, problem, rows, arguments, variant=DEFAULT_VARIANT):
        super().__init__(problem, rows, arguments)
        upload, self.download_encoding = variant.split("/")
        self.upload_encoding, self.shares_seed = Encoding(upload.removesuffix("-shared")), "-shared" in upload
        self.schema = describe_tensors(
            {name: value.numpy() for name, value in problem.module.state_dict().items()}
        )
        names = differences.find_encoded_names(self.schema, {})
        self.downloaded_names = [name for name in self.schema if name in names]
        self.anchor = differences.create_anchor(0, problem.initial_weights, names)
        self.round_count = self.anchor_round_count = 0
        # Of (time, last update number, weights), from the version that a prefetch would return.
        self.published = collections.deque([(-math.inf, 0, self.encode_download(problem.initial_weights))])

    def start_task(self, time, member):
        while len(self.published) > 1 and self.published[1][0] <= time - self.arguments.prefetch:
            self.published.popleft()
        super().start_task(time, member)

    def download_version(self, member):
        return self.published[-1 if self.must_wait.get(member) else 0][1:]

    def upload_delta(self, delta):
        seed = f"{self.arguments.seed} {self.round_count if self.shares_seed else len(self.updates)}".encode()
        for name in delta.keys() - self.problem.buffer_names:
            data = encode_delta(name, delta[name], self.schema[name], self.upload_encoding, seed)
            delta[name] = decode_delta(name, data, delta[name].size, seed).astype(
                delta[name].dtype, copy=False
            )
        return delta

    def finish_task(self, time, *arguments):
        if weights := super().finish_task(time, *arguments):
            update_count = len(self.updates) - 1
            self.round_count += self.updates[-1].weight.ends_round
            if update_count % max(1, round(self.arguments.members / VERSIONS_PER_ROUND)) == 0:
                self.published.append((time, update_count, self.encode_download(weights)))
        return weights

    def encode_download(self, weights):
        tensors = {name: weights[name] for name in self.downloaded_names}
        if not self.download_encoding.startswith("differences"):
            return weights | {name: self.round_values(values) for name, values in tensors.items()}
        default_bits = differences.STEP_BIT_COUNT, differences.VERSION_BIT_COUNT
        step_bits, version_bits = map(int, self.download_encoding.split("-")[1:] or default_bits)
        if self.anchor_round_count < self.round_count:
            self.anchor_round_count = self.round_count
            step = differences.encode_step(self.anchor, tensors, tensors, len(self.updates), step_bits)
            differences.apply_step(self.anchor, step)
        difference = differences.encode_version(self.anchor, tensors, tensors, bit_count=version_bits)
        values = np.frombuffer(
            b"".join(map(bytes, differences.decode_version(self.anchor, difference))), "<f4"
        )
        offsets = np.cumsum([tensor.size for tensor in tensors.values()])
        return weights | dict(zip(tensors, np.split(values, offsets), strict=False))

    def round_values(self, values):
        if self.download_encoding == "exact":
            return values
        if self.download_encoding == "plain-bf16":
            return round_to_bf16(values).astype(values.dtype)
        data = memoryview(bytes(encode_rounded_slice(b"", {"values": values}, ["values"])))
        # As in the client, all tasks that start from one version get the same low bits.
        random = np.random.default_rng(zlib.crc32(values[:4096]))
        return np.frombuffer(b"".join(decode_rounded_slice(data, random)), np.float32)
