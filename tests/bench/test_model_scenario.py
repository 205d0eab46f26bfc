import json
import subprocess
import sys

import numpy as np
import pytest

from bodega.bench.lagging_anchors import ZeroStep, _create_zero_step
from bodega.bench.model_deltas import StandInModel
from bodega.codec.differences import create_anchor
from bodega.protocol.digests import hash_blob
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.weights import UpdateWeight

SHARE = 0.001


@pytest.mark.parametrize(
    ("name", "extra_count"), [("exact", 0), ("exact", 1), ("weights.000001", -1), ("weights.000000", 1)]
)
def test_the_check_finds_one_missing_or_repeated_update_among_noisy_ones(name, extra_count):
    model, generator = StandInModel(200_000, 2, seed=0), np.random.default_rng(1)
    weights, updates = model.create_initial_weights(), []
    for number in range(1, 101):
        weight = UpdateWeight(SHARE, SHARE, 0, number * SHARE, number)
        updates.append(AcceptedUpdate(number, 1, f"update-{number}", 1, 0, 1, bytes(32), weight=weight))
        for key, delta in model.get_delta(updates[-1].update_id).items():
            noise = 0 if key == "exact" else 0.4 * delta.std() * generator.standard_normal(len(delta))
            weights[key] += SHARE * (delta + noise)
    weights[name] += extra_count * SHARE * model.get_delta("update-50")[name]
    assert model.count_wrong_blocks(weights, updates) == abs(extra_count)


def test_the_substitute_step_keeps_an_anchor_with_negative_zeros():
    anchor = create_anchor(0, {"weights": np.full(4096, -0.0, np.float32)}, ["weights"])
    digest = hash_blob(anchor)
    ZeroStep(_create_zero_step(len(anchor))).advance_range(anchor, 0)
    assert hash_blob(anchor) == digest


def test_model_scenario_counts_bytes_and_limits_links(tmp_path):
    options = "--sessions 12 --active-members 6 --parameters 400000 --records 20000 --duration 2"
    options += " --nodes 1 --link 20 100"
    command = [sys.executable, "-m", "bodega", "bench", "--scenario", "model", "--json", *options.split()]
    figures = json.loads(
        subprocess.run([*command, "--directory", tmp_path], stdout=subprocess.PIPE, check=True).stdout
    )
    assert (figures["violation_count"], figures["violations"]) == (0, {})
    assert 0.1 < figures["upload_bytes_per_parameter"] < 0.7
    assert 0.2 < figures["download_bytes_per_parameter"] < 4.5
    assert figures["parameters_per_second"] * figures["upload_bytes_per_parameter"] < 2 * 6 * 20e6 / 8
    assert 0 < figures["trainer_idle_fraction"] < 1
    assert (
        0 < figures["model_cpu_ms_per_million_parameters"] < figures["server_cpu_ms_per_million_parameters"]
    )
    assert "fold_read_bytes_within_zone" in figures["server_bytes_by_purpose"]  # The aggregator has a node.
    assert figures["zone_bytes_per_uploaded_byte"] == 0
    assert not list(tmp_path.iterdir())
