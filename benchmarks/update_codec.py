"""CPU-ms per million parameters of each step that an update takes, in one process and without I/O.

The steps are a member's `submit(weights=...)` up to the encoded bytes, a store's validation, an aggregator's
folding, and the outer step of one version.
"""

import argparse
import time
from types import SimpleNamespace

import numpy as np

from bodega.aggregation.folding import UpdateAccumulator
from bodega.client.models.model import Model
from bodega.client.training.update_encoding import encode_change
from bodega.client.training.weight_change import SubmitArguments, create_weight_change
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.encodings import replace_upload_option
from bodega.protocol.model.quantization import QuantizedRange
from bodega.protocol.model.weights import UpdateWeight
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest
from bodega.protocol.tensors import encode_tensors, parse_header, validate_update, view_tensors
from bodega.protocol.versions import LATEST_CLUSTER_VERSION

SLICE_ELEMENTS = 2**21
FOLD_COUNT = 8
WEIGHT = UpdateWeight(1.0, 0.01, 1, 0.5, 0.01)


def encode_weights(weights, model, manifest):
    records = SimpleNamespace(
        is_sealed=False, loop_finalizers=[], trained_count=1, check_unambiguous=lambda *_: None
    )
    state = SimpleNamespace(records=records, model=model, manifest=manifest, session=manifest)
    state.has_optimizer_steps = state.has_lost_lease = False
    change = create_weight_change(state, SubmitArguments(None, weights, None, None, False), False)
    return encode_change(change, model, manifest)


def measure_costs(weights, model, manifest):
    seconds = dict.fromkeys(["member", "store", "fold", "version"], 0.0)

    def run_step(step, function, *arguments):
        start_time = time.process_time()
        result = function(*arguments)
        seconds[step] += time.process_time() - start_time
        return result

    update = bytes(run_step("member", encode_weights, weights, model, manifest))
    run_step("store", validate_update, model.schema, update)
    seed, size = parse_header(update, len(update)).rotation_seed, weights["0"].size
    deltas = [
        (name, QuantizedRange(data, 0, size, seed) if data.dtype.names else data.ravel())
        for name, data in view_tensors(update).items()
    ]
    for start in range(0, len(deltas), tensor_count := max(1, SLICE_ELEMENTS // size)):
        part = dict(deltas[start : start + tensor_count])
        values = {name: weights[name].ravel() for name in part}
        state = {
            f"bodega.{kind}.{name}": values[name] / 100 for name in part for kind in ("round_sum", "momentum")
        }
        accumulator = run_step("version", UpdateAccumulator, values, state)
        for _ in range(FOLD_COUNT):
            run_step("fold", accumulator.add_update, part, WEIGHT)
        run_step("version", accumulator.compute_version)
    seconds["fold"] /= FOLD_COUNT
    return {step: round(value * 1e9 / size / len(weights), 2) for step, value in seconds.items()}, len(update)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--encodings", nargs="+", type=Encoding, default=[Encoding.INT4, Encoding.ROTATED2])
    parser.add_argument("--tensors", type=int, default=128)
    parser.add_argument("--shape", type=int, nargs="+", default=[64, 4096])
    arguments = parser.parse_args()
    random = np.random.default_rng(0)
    base = {
        str(index): random.standard_normal(arguments.shape, np.float32) for index in range(arguments.tensors)
    }
    weights = {
        name: values + random.standard_normal(values.shape, np.float32) / 100 for name, values in base.items()
    }
    model = Model(ModelVersion(0, bytes(32), 0), memoryview(encode_tensors(base)))
    manifest = RunManifest("", 1, None, Aggregation.MEAN, initial_cluster_version=LATEST_CLUSTER_VERSION)
    for repetition in range(4):
        for encoding in arguments.encodings:
            costs, byte_count = measure_costs(weights, model, replace_upload_option(manifest, encoding))
            if repetition:  # The first loads the kernels.
                print(encoding, costs, f"{byte_count / len(base) / base['0'].size:.3f} bytes per parameter")


if __name__ == "__main__":
    main()
