# ruff: noqa: E402
"""The mod and the strategy in one process. test_documentation.py runs them in a real Flower deployment."""

import asyncio
import concurrent.futures
import copy
from unittest import mock

import numpy as np
import pytest

from tests.integrations.extras import require_modules

require_modules("flwr")

from flwr.app import Array, ArrayRecord, Context, Error, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp.strategy import FedAdam, FedAvg
from flwr.supercore.task_identity import TaskIdentity

import bodega
from bodega.client.training import update_encoding
from bodega.cluster.model import fetch_model
from bodega.integrations.flower import BodegaMod, BodegaStrategy, save_initial_arrays
from bodega.node.supervisor import terminate_node_processes
from tests.cluster.commands import run_command, wait_until
from tests.cluster.test_key_usage import add_key_node
from tests.cluster.test_topology_changes import FAST_SETTINGS
from tests.integrations.counting import RECORD_COUNT

ONCE_EACH = [1] * RECORD_COUNT
IDS_BY_NODE = {1: range(30), 2: range(15, RECORD_COUNT)}


@pytest.fixture(autouse=True)
def set_task_identity():
    """Flower's runtime does this before it runs an app."""
    TaskIdentity.task_id = TaskIdentity.run_id = TaskIdentity.node_id = 1


class ThreadGrid:
    """Runs a ClientApp for each node concurrently, and turns exceptions into error replies as Flower does."""

    def __init__(self, app, node_ids=IDS_BY_NODE):
        self.replies = []
        self._app = app
        self._node_ids = list(node_ids)
        self._contexts = {node_id: Context(1, node_id, {}, RecordDict(), {}) for node_id in node_ids}

    def get_node_ids(self):
        return self._node_ids

    def send_and_receive(self, messages, timeout):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            replies = list(executor.map(self._deliver_message, copy.deepcopy(list(messages))))
        self.replies += replies
        return replies

    def _deliver_message(self, message):
        message.content = copy.deepcopy(message.content)
        try:
            return self._app(message, self._contexts[message.metadata.dst_node_id])
        except Exception as error:
            return Message(Error(1, str(error)), reply_to=message)


def create_arrays(counts):
    return ArrayRecord({"counts": Array(np.asarray(counts, np.float32))})


def create_app(counting_run, before_reply=lambda task, counts: counts, later_mods=()):
    mod = BodegaMod(lambda context: counting_run.create_client(IDS_BY_NODE[context.node_id]), max_records=16)
    app = ClientApp(mods=[mod, *later_mods])

    @app.train()
    def train(message, context):
        counts, task = message.content["arrays"]["counts"].numpy(), mod.get_task(context)
        for batch in task.iter_batches(4):
            np.add.at(counts, [row["id"] for row in batch.rows], 1)
        metrics = MetricRecord({"num-examples": task.record_count, "loss": 2.0})
        arrays = create_arrays(before_reply(task, counts))
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    @app.evaluate()
    def evaluate(message, context):
        total = float(message.content["arrays"]["counts"].numpy().sum())
        return Message(
            RecordDict({"metrics": MetricRecord({"num-examples": 1, "total": total})}), reply_to=message
        )

    return app


def run_rounds(counting_run, grid, round_count):
    strategy = BodegaStrategy(FedAvg(), counting_run.credentials)
    return strategy, strategy.start(grid, create_arrays([0] * RECORD_COUNT), num_rounds=round_count)


def test_mod_passes_the_learning_rate_and_reports_the_loss(counting_run, counting_cluster, monkeypatch):
    monkeypatch.setattr("bodega.client.training.metrics.MIN_LOSS_RECORD_COUNT", 1)
    control, messages = bodega.RunControl(counting_cluster.cluster), []
    app = create_app(counting_run)
    control.set_schedule([(0, 0.25)])
    try:
        grid = ThreadGrid(lambda message, context: messages.append(message) or app(message, context))
        run_rounds(counting_run, grid, 1)
    finally:
        control.clear_schedule()
    assert messages[0].content["config"]["lr"] == 0.25
    assert control.fetch_curves().training[-1].training_loss == 2.0


def test_later_mod_gets_only_the_strategys_config_record(counting_run):
    def record_config_keys(message, context, call_next):
        config_keys.append(list(message.content.config_records))
        return call_next(message, context)

    config_keys = []
    run_rounds(counting_run, ThreadGrid(create_app(counting_run, later_mods=[record_config_keys])), 1)
    assert config_keys[:2] == [["config"]] * 2


@pytest.mark.parametrize("is_declared", [False, True])
def test_reply_with_other_weights_than_the_last_steps_needs_a_declaration(counting_run, is_declared):
    require_modules("torch")
    from tests.integrations.test_plain_loops import Learner, train_each_batch

    mod = BodegaMod(lambda _: counting_run.create_client(), allow_other_weights=is_declared)
    app = ClientApp(mods=[mod])

    @app.train()
    def train(message, context):
        train_each_batch(mod.get_task(context), learner := Learner())
        counts = message.content["arrays"]["counts"].numpy() + 2 * learner.model.counts.detach().numpy()
        metrics = MetricRecord({"num-examples": RECORD_COUNT})
        return Message(RecordDict({"arrays": create_arrays(counts), "metrics": metrics}), reply_to=message)

    strategy = BodegaStrategy(
        FedAvg(fraction_evaluate=0.0, min_train_nodes=1, min_available_nodes=1), counting_run.credentials
    )
    strategy.start(grid := ThreadGrid(app, [1]), create_arrays([0] * RECORD_COUNT), num_rounds=1)
    assert is_declared or "allow_other_weights=True" in grid.replies[0].error.reason
    assert counting_run.fetch_counts() == [2 * is_declared] * RECORD_COUNT


def test_overlapping_nodes_train_each_record_once(counting_run, counting_cluster):
    grid = ThreadGrid(create_app(counting_run))
    strategy, result = run_rounds(counting_run, grid, round_count=6)
    assert counting_run.fetch_counts() == ONCE_EACH
    assert strategy.completed_node_ids == {1, 2}
    np.testing.assert_array_equal(result.arrays["counts"].numpy(), counting_cluster.fetch_counts())
    assert result.train_metrics_clientapp[1]["loss"] == pytest.approx(2.0)
    assert result.evaluate_metrics_clientapp[6]["total"] == counting_cluster.fetch_counts().sum()
    assert not any(reply.has_error() or reply.content.array_records for reply in grid.replies)


def test_restarted_server_has_the_updates_whose_replies_were_lost(counting_run, counting_cluster):
    class CrashingGrid(ThreadGrid):
        def send_and_receive(self, messages, timeout):
            super().send_and_receive(messages, timeout)
            raise ConnectionError

    app = create_app(counting_run)
    with pytest.raises(ConnectionError):
        run_rounds(counting_run, CrashingGrid(app), round_count=1)
    assert 0 < sum(counting_run.fetch_counts()) < RECORD_COUNT
    _, result = run_rounds(counting_run, ThreadGrid(app), round_count=5)
    assert counting_run.fetch_counts() == ONCE_EACH
    np.testing.assert_array_equal(result.arrays["counts"].numpy(), counting_cluster.fetch_counts())


def test_failed_and_rejected_messages_lose_no_record(counting_run):
    def raise_error(task, counts):
        raise MemoryError("out of memory")

    def expire_session(task, counts):
        counting_run.expire_session(task)
        return counts

    for before_reply, expected_reason in [
        (raise_error, "out of memory"),
        (lambda task, counts: counts[:1], "'counts' of weights has shape (1,)"),
        (expire_session, None),
    ]:
        grid = ThreadGrid(create_app(counting_run, before_reply))
        _, result = run_rounds(counting_run, grid, round_count=1)
        assert not result.train_metrics_clientapp
        for reply in grid.replies[:2]:
            if expected_reason:
                assert expected_reason in reply.error.reason
            else:
                assert reply.content["bodega"]["accepted"] is False
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT
    run_rounds(counting_run, ThreadGrid(create_app(counting_run)), round_count=6)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_declined_records_are_not_offered_again(counting_run):
    def decline_records(task, counts):
        declined_counts.append(task.record_count)
        task.mark_declined(range(task.record_count))
        return counts

    declined_counts = []
    grid = ThreadGrid(create_app(counting_run, decline_records), [1])
    strategy = BodegaStrategy(
        FedAvg(fraction_evaluate=0, min_train_nodes=1, min_available_nodes=1), counting_run.credentials
    )
    strategy.start(grid, create_arrays([0] * RECORD_COUNT), num_rounds=4)
    assert (sum(declined_counts), strategy.completed_node_ids) == (len(IDS_BY_NODE[1]), {1})


def test_rows_identical_to_a_declined_one_are_not_offered_again(counting_run, monkeypatch):
    def decline_records(task, counts):
        wait_until(lambda: clients[-1].get_statistics().skipped_record_count == 9 or len(clients) > 1)
        task.mark_declined(range(task.record_count))
        return counts

    def create_client(_, create_client=counting_run.create_client):
        clients.append(create_client([0] * 10))
        return clients[-1]

    clients = []
    monkeypatch.setattr(counting_run, "create_client", create_client)
    strategy = BodegaStrategy(
        FedAvg(fraction_evaluate=0, min_train_nodes=1, min_available_nodes=1), counting_run.credentials
    )
    strategy.start(
        ThreadGrid(create_app(counting_run, decline_records), [1]),
        create_arrays([0] * RECORD_COUNT),
        num_rounds=2,
    )
    assert strategy.completed_node_ids == {1}


def test_mismatched_apps_are_refused(counting_run, create_cluster, tmp_path, caplog):
    grid = ThreadGrid(create_app(counting_run))
    FedAvg().start(grid, create_arrays([0] * RECORD_COUNT), num_rounds=1)
    assert "must use BodegaStrategy" in grid.replies[0].error.reason

    app_without_mod = ClientApp()

    @app_without_mod.train()
    def train(message, context):
        return Message(RecordDict({"arrays": create_arrays([9] * RECORD_COUNT)}), reply_to=message)

    run_rounds(counting_run, ThreadGrid(app_without_mod), round_count=1)
    assert "does not use BodegaMod" in caplog.text

    other_credentials = create_cluster().add_member("other", tmp_path / "other.toml")
    mod = BodegaMod(lambda _: bodega.Client(other_credentials, bodega.Texts(["text"]), tmp_path / "state"))
    app_of_other_run = ClientApp(mods=[mod])
    app_of_other_run.train()(train)
    grid = ThreadGrid(app_of_other_run)
    run_rounds(counting_run, grid, round_count=1)
    assert f"credentials are for run {other_credentials.manifest.run_id}" in grid.replies[0].error.reason

    app_with_earlier_mod = ClientApp(
        mods=[lambda message, context, call_next: call_next(message, context), mod]
    )
    app_with_earlier_mod.train()(train)
    run_rounds(counting_run, grid := ThreadGrid(app_with_earlier_mod), round_count=1)
    assert "must be the first" in grid.replies[0].error.reason

    with pytest.raises(bodega.InputError, match="FedAdam has its own aggregate_train"):
        BodegaStrategy(FedAdam(), counting_run.credentials)
    with pytest.raises(bodega.InputError, match=r"missing \['counts'\], unexpected \['0'\]"):
        BodegaStrategy(FedAvg(), counting_run.credentials).start(grid, ArrayRecord([np.zeros(1)]))
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT


def test_arrays_keep_their_order(tmp_path, start_new_cluster, monkeypatch):
    """safetensors sorts by dtype and name, which puts "10" before "2"."""
    initial_arrays = ArrayRecord([np.full(1, index, np.float32) for index in range(12)])
    with pytest.raises(bodega.InputError, match="pass buffer_names"):
        save_initial_arrays(initial_arrays, tmp_path / "initial.safetensors")
    save_initial_arrays(initial_arrays, tmp_path / "initial.safetensors", buffer_names=["2", "3"])
    monkeypatch.setattr(
        update_encoding, "view_update", view_update := mock.Mock(wraps=update_encoding.view_update)
    )
    cluster = start_new_cluster(model_path=tmp_path / "initial.safetensors")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    mod = BodegaMod(lambda _: bodega.Client(credentials, bodega.Texts(["text"]), tmp_path / "state"))
    app = ClientApp(mods=[mod])

    @app.train()
    def train(message, context):
        list(mod.get_task(context).iter_batches())
        arrays = [array + 1 for array in message.content["arrays"].to_numpy_ndarrays()]
        return Message(RecordDict({"arrays": ArrayRecord(arrays)}), reply_to=message)

    strategy = BodegaStrategy(
        FedAvg(fraction_evaluate=0, min_train_nodes=1, min_available_nodes=1), credentials
    )
    result = strategy.start(ThreadGrid(app, [1]), initial_arrays, num_rounds=1)
    assert np.concatenate(result.arrays.to_numpy_ndarrays()).tolist() == list(range(1, 13))
    assert asyncio.run(fetch_model(cluster))["10"] == 11
    assert sorted(view_update.call_args.args[2]) == ["2", "3"]


@pytest.mark.parametrize("is_cache_writable", [True, False])
def test_strategy_follows_replaced_machines(start_new_cluster, tmp_path, monkeypatch, is_cache_writable):
    def fetch_arrays():
        """Without a cache, only a strategy that keeps running can follow them."""
        if is_cache_writable or not strategies:
            strategies.append(BodegaStrategy(FedAvg(), credentials, model_timeout_seconds=30))
        strategies[-1].start(ThreadGrid(None), create_arrays([0]), num_rounds=0)

    strategies = []
    if not is_cache_writable:
        (tmp_path / "cache").touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    save_initial_arrays(create_arrays([0]), model_path := tmp_path / "initial.safetensors")
    cluster = start_new_cluster(shard_count=1, settings=FAST_SETTINGS, model_path=model_path)
    credentials = cluster.add_member("server", tmp_path / "server.toml")
    run_command("node", "add", cluster.path, "--count", 3)
    fetch_arrays()
    add_key_node(cluster, "127.0.0.1")
    run_command("node", "remove", cluster.path, "server-1", "server-2", "server-3")
    run_command("node", "remove", cluster.path, "key-1", "key-2")
    terminate_node_processes([cluster.get_node_directory("aggregator")])
    fetch_arrays()


def test_strategy_needs_no_home_directory(counting_run, monkeypatch):
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    with mock.patch("pathlib.Path.home", side_effect=RuntimeError):
        run_rounds(counting_run, ThreadGrid(None), round_count=0)
