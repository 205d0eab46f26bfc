"""`mean` runs in the deterministic simulator, and bugs that its checks must find."""

from bodega.aggregation.folding import UpdateAccumulator
from bodega.ledger.weights.weighting import Weighting
from bodega.protocol.run.manifest import Aggregation
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.faults import choose_shape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario, run_seed


async def train_concurrently(cluster):
    cluster.clear_faults()
    for number in range(3):
        cluster.add_client(ClientProfile([f"{number}-{index}" for index in range(80)])).start()


def list_failures():
    return run_scenario(
        train_concurrently, 0, ClusterShape(shard_count=1, aggregation=Aggregation.MEAN)
    ).failures


def test_random_faults():
    assert choose_shape(33).aggregation == Aggregation.MEAN
    assert run_seed(33).failures == []


def test_random_faults_with_lossy_encodings():
    assert choose_shape(38).aggregation == Aggregation.MEAN
    assert choose_shape(38).has_encoded_model
    assert run_seed(38).failures == []


def test_checker_finds_an_update_that_is_folded_twice(monkeypatch):
    add_updates = UpdateAccumulator.add_updates
    monkeypatch.setattr(
        UpdateAccumulator,
        "add_updates",
        lambda self, updates, weights: add_updates(self, updates * 2, weights * 2),
    )
    assert any("weighted mean" in failure for failure in list_failures())


def test_checker_finds_updates_that_are_summed(monkeypatch):
    record_shares = Weighting.record_shares

    def add_with_full_share(self, *arguments):
        weight = record_shares(self, *arguments)
        weight.share = 1.0
        return weight

    monkeypatch.setattr(Weighting, "record_shares", add_with_full_share)
    assert any("max_share" in failure for failure in list_failures())
