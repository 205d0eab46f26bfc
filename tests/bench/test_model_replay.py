import pytest

from bodega.aggregation.folding import UpdateAccumulator
from bodega.bench import model_deltas, model_replay
from bodega.bench.model_deltas import EXACT_TENSOR_NAME, StandInModel
from bodega.codec.deltas import rotate_delta
from bodega.codec.sampling import sample_blocks
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model import slices
from bodega.protocol.model.quantization import QuantizedRange
from bodega.protocol.model.sampled_blocks import Sampling
from bodega.protocol.model.weights import UpdateWeight
from bodega.protocol.tensors import describe_tensors

SHARE, UPDATE_COUNT, VERSION_UPDATE_COUNT = 1 / 4000, 96, 8
SLICE_VALUE_COUNT = 2**16
MODEL = StandInModel(200_000, 2, seed=0)
UPDATES = [
    AcceptedUpdate(
        number,
        1,
        f"update-{number}",
        1,
        0,
        1,
        bytes([number]),
        weight=UpdateWeight(SHARE, SHARE, 0, number * SHARE, number),
    )
    for number in range(1, UPDATE_COUNT + 1)
]
ENCODINGS = {
    update.digest: model_replay.SentEncoding(
        update.digest, Sampling(32, index % 32) if index else Sampling(1, 0)
    )
    for index, update in enumerate(UPDATES)
}


def fold_updates(updates):
    weights, state = MODEL.create_initial_weights(), {}
    for start in range(0, len(updates), VERSION_UPDATE_COUNT):
        accumulator = UpdateAccumulator(weights, state)
        for update in updates[start : start + VERSION_UPDATE_COUNT]:
            delta, (seed, sampling) = MODEL.get_delta(update.update_id), ENCODINGS[update.digest]
            for name in delta.keys() - {EXACT_TENSOR_NAME}:
                blocks = sample_blocks(name, rotate_delta(name, delta[name], 2, seed), sampling)
                delta[name] = QuantizedRange(blocks, 0, delta[name].size, seed, sampling)
            accumulator.add_update(delta, update.weight)
        weights, state = accumulator.compute_version()
    return weights


@pytest.fixture(autouse=True)
def smallest_windows(monkeypatch):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 4 * SLICE_VALUE_COUNT)
    monkeypatch.setattr(model_replay, "_MAX_REPLAYED_VALUE_COUNT", 0)


def count_wrong_slices(weights):
    return model_replay.count_wrong_slices(
        MODEL,
        model_replay.select_windows(weights, len(UPDATES)),
        UPDATES,
        ENCODINGS,
        UPDATE_COUNT // VERSION_UPDATE_COUNT,
    )


def test_the_correct_model_passes_both_checks():
    weights = fold_updates(UPDATES)
    assert count_wrong_slices(weights) == MODEL.count_wrong_blocks(weights, UPDATES, max_divisor=32) == 0


@pytest.mark.parametrize("slice_index", [0, 1, 2])
@pytest.mark.parametrize(
    "folded_updates",
    [UPDATES[:50] + UPDATES[51:], UPDATES[1:], [*UPDATES, UPDATES[70]]],
    ids=["omitted sample", "omitted whole update", "repeated sample"],
)
def test_one_wrong_update_in_one_slice_is_found(folded_updates, slice_index):
    weights, wrong_weights = fold_updates(UPDATES), fold_updates(folded_updates)
    for name, start, stop in slices.ModelLayout(describe_tensors(weights)).slices[slice_index]:
        weights[name][start:stop] = wrong_weights[name][start:stop]
    assert count_wrong_slices(weights) == 1


def test_a_model_whose_tensors_overlap_takes_less_memory_and_is_still_checked(monkeypatch):
    monkeypatch.setattr(model_deltas, "_MAX_DISTINCT_VALUE_COUNT", 100_000)
    monkeypatch.setitem(globals(), "MODEL", StandInModel(200_000, 8, seed=0))
    assert len(MODEL._sequence) < 50_000
    assert count_wrong_slices(fold_updates(UPDATES)) == 0
    assert count_wrong_slices(fold_updates(UPDATES[:50] + UPDATES[51:])) >= 3
