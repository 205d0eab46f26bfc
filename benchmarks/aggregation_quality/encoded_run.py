"""A simulated run whose uploads and downloads pass through the production codecs.

An upload is a value of `--upload-encoding`. With the suffix `-shared`, all updates of a round have one seed.
`sampled-N` replaces the rule's `min_updates_per_block` with N.
A download is `exact`, `bf16`, `plain-bf16` (without random low bits) or `differences`. `differences-S-V` has
S bits for the step between two anchors, and V bits for a version.
"""

import collections
import math
import zlib

import numpy as np
import simulate

from bodega.aggregation.folding import UpdateAccumulator
from bodega.codec import differences
from bodega.codec.deltas import encode_delta
from bodega.codec.sampling import sample_blocks
from bodega.ledger.weights.sampling_rule import SamplingRule
from bodega.protocol.model.encodings import (
    decode_rounded_slice,
    encode_rounded_slice,
    replace_upload_option,
    round_to_bf16,
)
from bodega.protocol.model.quantization import QuantizedRange, compute_block_norm
from bodega.protocol.model.sampled_blocks import UNSAMPLED
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest, TensorSpec
from bodega.protocol.versions import LATEST_CLUSTER_VERSION

VERSIONS_PER_ROUND = 16
DEFAULT_VARIANT = "sampled/differences"
_MANIFEST = RunManifest("", 1, None, Aggregation.MEAN, initial_cluster_version=LATEST_CLUSTER_VERSION)


class EncodedRun(simulate.AsynchronousRun):
    """Updates are folded in batches, which makes VERSIONS_PER_ROUND versions per round."""

    def __init__(self, problem, rows, arguments, variant=DEFAULT_VARIANT):
        super().__init__(problem, rows, arguments)
        upload, self.download_encoding = variant.split("/")
        upload, _, option = upload.partition("-")
        self.manifest = replace_upload_option(_MANIFEST, upload)
        self.version_update_count = max(1, round(arguments.members / VERSIONS_PER_ROUND))
        self.sampling_rule, self.shares_seed = None, option == "shared"
        if upload == "sampled":
            upload, self.sampling_rule = Encoding.ROTATED2, SamplingRule()
            self.sampling_rule.min_updates_per_block = int(option or SamplingRule.min_updates_per_block)
        self.upload_encoding = Encoding(upload)
        self.schema = {
            name: TensorSpec("F32" if value.is_floating_point() else "I64", list(value.shape))
            for name, value in problem.module.state_dict().items()
        }
        names = differences.find_encoded_names(self.schema, {})
        self.downloaded_names = [name for name in self.schema if name in names]
        self.anchor = differences.create_anchor(0, problem.initial_weights, names)
        self.round_count = self.anchor_round_count = 0
        self.divisor_counts = collections.Counter()
        self.accumulator = None
        # Of (time, last update number, weights), from the version that a prefetch would return.
        self.published = collections.deque([(-math.inf, 0, self.encode_download(problem.initial_weights))])

    def iter_versions(self):
        yield from super().iter_versions()
        if self.accumulator:
            yield self.compute_version()

    def start_task(self, time, member):
        while len(self.published) > 1 and self.published[1][0] <= time - self.arguments.prefetch:
            self.published.popleft()
        super().start_task(time, member)

    def download_version(self, member):
        return self.published[-1 if self.must_wait.get(member) else 0][1:]

    def upload_delta(self, delta, update):
        seed = f"{self.arguments.seed} {self.round_count if self.shares_seed else len(self.updates)}".encode()
        sampling = UNSAMPLED
        if self.sampling_rule and not update.rebased_version:
            sampling = self.sampling_rule.assign_sampling(self.weighting, update.record_count, update.work)
        self.divisor_counts[sampling.divisor] += 1
        ranges, block_norms = {}, []
        for name in sorted(delta.keys() - self.problem.buffer_names):
            data = encode_delta(name, delta[name], self.schema[name], self.upload_encoding, seed)
            if not data.dtype.names:
                delta[name] = data
                continue
            data = sample_blocks(name, data, sampling) if sampling.divisor > 1 else data
            ranges[name] = QuantizedRange(data, 0, delta.pop(name).size, seed, sampling)
            block_norms.append(compute_block_norm(data) / math.sqrt(sampling.divisor))
        norm, *other_norms = simulate.compute_norms(delta, self.problem.buffer_names)
        return delta | ranges, (math.hypot(norm, *block_norms), *other_norms)

    def is_version_due(self):
        return (len(self.updates) - 1) % self.version_update_count == 0

    def fold_update(self, delta, weight):
        weights = self.versions[-1][-1]
        self.accumulator = self.accumulator or UpdateAccumulator(weights, self.state)
        self.accumulator.add_update(delta, weight, self.problem.buffer_names)
        return self.compute_version() if self.is_version_due() else weights

    def compute_version(self):
        (weights, self.state), self.accumulator = self.accumulator.compute_version(), None
        return weights

    def finish_task(self, time, *arguments):
        if weights := super().finish_task(time, *arguments):
            self.round_count += self.updates[-1].weight.ends_round
            if self.is_version_due():
                self.published.append((time, len(self.updates) - 1, self.encode_download(weights)))
        return weights

    def encode_download(self, weights):
        tensors = {name: weights[name] for name in self.downloaded_names}
        if not self.download_encoding.startswith("differences"):
            return weights | {name: self.round_values(values) for name, values in tensors.items()}
        updates = self.updates[1:][-self.version_update_count :]
        default_bits = (
            differences.STEP_BIT_COUNT,
            differences.choose_version_bit_count(self.schema, self.manifest, updates),
        )
        step_bits, version_bits = map(int, self.download_encoding.split("-")[1:] or default_bits)
        if self.anchor_round_count < self.round_count:
            self.anchor_round_count = self.round_count
            step = differences.encode_step(self.anchor, tensors, tensors, len(self.updates), step_bits)
            differences.apply_step(self.anchor, step)
        difference = differences.encode_version(self.anchor, tensors, tensors, bit_count=version_bits)
        values = np.frombuffer(differences.decode_version(self.anchor, difference), "<f4")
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
        return np.frombuffer(bytearray().join(decode_rounded_slice(data, random)), np.float32)
