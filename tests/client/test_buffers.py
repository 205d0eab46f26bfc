"""Buffers and integers of a `mean` run, from `submit` to the export."""

import asyncio
import contextlib

import msgspec
import numpy as np
import pytest

import bodega
from bodega.aggregation.folding import UpdateAccumulator
from bodega.cli.train import _run_trainer
from bodega.client.models.model import Model
from bodega.client.training.update_encoding import WeightChange, encode_change
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.node.process_config import read_process_config
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.blob_sizes import compute_max_update_bytes
from bodega.protocol.model.model_metadata import BUFFER_NAMES_KEY, FROZEN_TENSORS_KEY
from bodega.protocol.run.manifest import Aggregation, Encoding
from bodega.protocol.tensors import (
    decode_tensors,
    describe_tensors,
    encode_tensors,
    encode_update,
    get_dtype,
    read_buffer_names,
    validate_update,
)
from bodega.protocol.topology import ProcessRole
from bodega.store.blob_format import BlobInfo
from bodega.store.service import StoreService
from tests.aggregation.test_folding import create_rounds
from tests.store.store_cluster import run_scenario

INITIAL = {
    "weight": np.ones(2, np.float32),
    "running_var": np.ones(2, get_dtype("BF16")),
    "unsigned": np.tile(np.array([0, 100, 250], np.uint8), 10_000),
    "signed": np.array([-100, 100, 0], np.int8),
}
ZEROS = {name: np.zeros_like(values) for name, values in INITIAL.items()}
MODEL = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors(INITIAL)))


@pytest.fixture
def config(tmp_path):
    """That of a store."""
    (model_path := tmp_path / "model.safetensors").write_bytes(MODEL.data)
    cluster = initialize_cluster(tmp_path / "cluster", ClusterOptions(model_path=model_path))
    topology = cluster.read_config().plan.topology
    store = topology.processes[topology.get_process_names(ProcessRole.STORE)[0]]
    return read_process_config(cluster.get_node_directory(store.node), store.name)


def fold_changes(config, *changes):
    """Return the model after one round with equal shares."""
    accumulator = UpdateAccumulator(INITIAL, {})
    for change, weight in zip(changes, create_rounds([1 / len(changes)] * len(changes)), strict=True):
        update = encode_change(change, MODEL, config.manifest)
        validate_update(config.model_schema, update)
        assert len(update) <= compute_max_update_bytes(config.model_schema)
        accumulator.add_update(decode_tensors(update), weight, read_buffer_names(update))
    return accumulator.compute_version()[0]


def upload_to_earlier_run(directory, metadata, buffer_names, optional_names=None):
    tensors = {"weight": np.ones(8), "bias": np.ones(2), "scale": np.ones(2), "running_var": np.ones(2)}
    data = encode_update(tensors, b"", buffer_names)

    async def scenario(cluster):
        manifest = msgspec.structs.replace(
            cluster.config.manifest, aggregation=Aggregation.MEAN, model_metadata=metadata
        )
        cluster.config = msgspec.structs.replace(
            cluster.config, manifest=manifest, model_schema=describe_tensors(tensors)
        )
        storage = StoreService(cluster._create_context("store", None))._storage
        storage.optional_buffer_names = optional_names
        storage._create_validator(BlobInfo("update.1.a", b"", len(data), 1, 1, 0)).check_bytes(data)

    run_scenario(directory, scenario)


def test_integer_mean_takes_differences_beyond_half_of_the_range(config):
    trained = {"unsigned": np.tile(np.array([200, 44, 0], np.uint8), 10_000), "signed": -INITIAL["signed"]}
    delta = ZEROS | {name: values - INITIAL[name] for name, values in trained.items()}
    model = fold_changes(config, WeightChange(delta, None, False), WeightChange(ZEROS, None, False))
    assert (model["unsigned"][:3].tolist(), model["signed"].tolist()) == ([100, 72, 125], [0, 0, 0])
    np.testing.assert_equal(fold_changes(config, WeightChange(delta, None, False)), INITIAL | trained)


def test_buffer_value_below_the_rounding_of_its_delta_arrives_exactly(config):
    values = {"running_var": np.full(2, 0.001, get_dtype("BF16"))}
    delta = ZEROS | {"running_var": values["running_var"] - INITIAL["running_var"]}
    np.testing.assert_equal(fold_changes(config, WeightChange(delta, None, False, values)), INITIAL | values)
    with pytest.raises(InputError, match="shape"):
        fold_changes(config, WeightChange(delta, None, False, {"running_var": values["running_var"][:1]}))


@pytest.mark.parametrize("dtype_name", ["BF16", "F16", "F32"])
@pytest.mark.parametrize(
    ("initial", "trained", "is_lost"),
    [(1, 0.001, True), ([1, 1], [1, 0.001], True), ([1, 1e-7], [0.1, 1e-7], False), ([1, -1], [0, 5], False)],
)
def test_delta_that_has_lost_a_positive_buffer_is_refused(config, dtype_name, initial, trained, is_lost):
    base, value = (np.array(values, get_dtype(dtype_name)) for values in (initial, trained))
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors({"running_var": base})))
    loaded = model.create_arrays()
    change = WeightChange({"running_var": value - loaded["running_var"]}, None, False)
    is_refused = is_lost and dtype_name != "F32"
    with pytest.raises(InputError, match="buffer_values") if is_refused else contextlib.nullcontext():
        encode_change(change, model, config.manifest)


@pytest.mark.parametrize("returns_delta", [False, True])
def test_buffer_that_a_trainer_changes_in_place_arrives_exactly(start_new_cluster, tmp_path, returns_delta):
    def train_model(weights, batches):
        initial = {name: values.copy() for name, values in weights.items()}
        for _ in batches:
            weights["running_var"][:] = 2**-12
        return {name: values - initial[name] for name, values in weights.items()} if returns_delta else None

    async def train_and_download():
        async with bodega.AsyncClient(credentials, bodega.Texts(["text"]), tmp_path / "state") as client:
            await _run_trainer(client, train_model, 1, 1)
            return await client.download_model(tmp_path / "export.safetensors")

    (model_path := tmp_path / "model.safetensors").write_bytes(MODEL.data)
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", model_path=model_path)
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    model = decode_tensors(asyncio.run(train_and_download()).path.read_bytes())
    assert model["running_var"].tolist() == [2**-12] * 2


def test_generator_of_buffer_names_is_refused(config):
    with pytest.raises(InputError, match="must be a list"):
        fold_changes(config, WeightChange(ZEROS, iter(["running_var"]), False))


def test_client_takes_an_undeclared_buffer_only_if_it_is_constant(config):
    np.testing.assert_equal(fold_changes(config, WeightChange(ZEROS, ["weight"], False)), INITIAL)
    with pytest.raises(InputError, match="does not declare"):
        fold_changes(config, WeightChange(ZEROS | {"weight": INITIAL["weight"]}, ["weight"], False))


@pytest.mark.parametrize("buffer_names", [[], ["running_var", "weight"]])
def test_store_refuses_other_buffers_than_those_of_the_initial_model(config, buffer_names):
    with pytest.raises(InputError, match="buffer of the run's initial model"):
        validate_update(config.model_schema, encode_update(ZEROS, b"", buffer_names))


def test_undeclared_buffer_is_not_replaced_with_its_rounded_download(config):
    table = np.arange(8192, dtype=np.float32)
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors({"table": table})))
    change = WeightChange({"table": 0 * table}, ["table"], False)
    manifest = msgspec.structs.replace(config.manifest, download_encoding=Encoding.BF16)
    with pytest.raises(InputError, match="does not declare"):
        encode_change(change, model, manifest)
    earlier_manifest = msgspec.structs.replace(manifest, has_fixed_buffers=False)
    assert not read_buffer_names(encode_change(change, model, earlier_manifest))


@pytest.mark.parametrize(
    ("metadata", "names", "expected_error"),
    [
        ({}, ["running_var", "scale"], None),
        ({}, ["running_var", "scale", "weight"], None),  # As a teacher model or a queue of features may be.
        ({}, ["running_var", "scale", "weight", "bias"], "every floating-point tensor"),
        ({}, ["scale"], "does not list"),
        ({BUFFER_NAMES_KEY: '["weight"]'}, ["running_var", "scale", "weight"], None),
        ({FROZEN_TENSORS_KEY: "{}"}, ["running_var"], None),
        ({FROZEN_TENSORS_KEY: "{}"}, ["running_var", "scale"], "no buffer"),
    ],
)
def test_store_checks_the_buffers_in_a_run_of_an_earlier_release(tmp_path, metadata, names, expected_error):
    with pytest.raises(InputError, match=expected_error) if expected_error else contextlib.nullcontext():
        upload_to_earlier_run(tmp_path, metadata, names)


def test_small_weight_is_no_buffer_in_a_finalized_earlier_run(tmp_path):
    with pytest.raises(InputError, match="'bias' is no buffer"):
        upload_to_earlier_run(tmp_path, {}, ["running_var", "bias"], optional_names=("scale",))


@pytest.mark.parametrize("names", [["running_var"], ["running_var", "scale"]])
def test_buffer_that_the_operator_named_may_be_listed_or_stay_constant(tmp_path, names):
    upload_to_earlier_run(tmp_path, {}, names, optional_names=("scale",))


@pytest.mark.parametrize("element_count", [1, 2**18])
def test_huge_integer_delta_is_refused(start_new_cluster, tmp_path, element_count):
    counts = np.ones(element_count, np.uint64)
    (model_path := tmp_path / "model.safetensors").write_bytes(encode_tensors({"counts": counts}))
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", model_path=model_path)
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(["text"]), tmp_path / "state") as client:
        for task, is_huge in zip(client.iter_tasks(), [True, False], strict=True):
            task.load_model()
            for batch in task.iter_batches():
                batch.mark_trained()
            with pytest.raises(InputError, match="integers") if is_huge else contextlib.nullcontext():
                assert task.submit({"counts": counts * 2**60 if is_huge else -counts}).accepted


@pytest.mark.parametrize("name", ["running_mean", "BatchNorm_0.mean"])
def test_positive_running_mean_may_approach_zero(config, name):
    base, value = (np.array(values, get_dtype("BF16")) for values in ([0.05, 0.4], [0.0005, 0.41]))
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors({name: base})))
    manifest = msgspec.structs.replace(config.manifest, model_metadata={BUFFER_NAMES_KEY: f'["{name}"]'})
    assert encode_change(WeightChange({name: value - base}, None, False), model, manifest)


@pytest.mark.parametrize("values", [[1, 1], [0, 1]])
def test_mean_of_squares_is_not_rounded_to_zero(config, values):
    base = np.array(values, get_dtype("BF16"))
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors({"square_mean": base})))
    manifest = msgspec.structs.replace(config.manifest, model_metadata={BUFFER_NAMES_KEY: '["square_mean"]'})
    with pytest.raises(InputError, match="buffer_values"):
        encode_change(WeightChange({"square_mean": -base}, None, False), model, manifest)


def test_divisor_with_a_zero_and_another_name_is_not_rounded_to_zero(config):
    base, value = np.array([[0, 1], [0, 1e-4]], np.float16)
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors({"scale": base})))
    manifest = msgspec.structs.replace(config.manifest, model_metadata={BUFFER_NAMES_KEY: '["scale"]'})
    with pytest.raises(InputError, match="buffer_values"):
        encode_change(WeightChange({"scale": value - base}, None, False), model, manifest)


def test_entry_of_a_pruning_mask_may_become_zero_if_its_value_is_stated(config):
    base, name = np.array([0, 1], np.float16), "variational.mask"
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors({name: base})))
    manifest = msgspec.structs.replace(config.manifest, model_metadata={BUFFER_NAMES_KEY: f'["{name}"]'})
    assert encode_change(WeightChange({name: -base}, None, False, {name: 0 * base}), model, manifest)


def test_loaded_arrays_that_differ_but_give_the_same_delta_are_refused(config):
    discarded, trained = MODEL.create_arrays(), MODEL.create_arrays()
    discarded["running_var"][:], trained["running_var"][:] = 2**-12, 2**-14
    change = WeightChange({name: trained[name] - INITIAL[name] for name in INITIAL}, None, False)
    with pytest.raises(InputError, match="weights="):
        encode_change(change, MODEL, config.manifest)


def test_list_of_every_float_is_refused_in_an_earlier_run_although_one_is_constant(config):
    delta = {"weight": np.ones(2), "frozen": np.zeros(1)}
    model = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors(delta)))
    manifest = msgspec.structs.replace(config.manifest, has_fixed_buffers=False, model_metadata={})
    change = WeightChange(delta, list(delta), False)
    with pytest.raises(InputError, match="every floating-point tensor"):
        encode_change(change, model, manifest)
    assert encode_change(change._replace(buffer_names=["frozen"]), model, manifest)
    assert encode_change(change, model, msgspec.structs.replace(manifest, aggregation=Aggregation.SUM))


def test_change_of_position_ids_beside_a_counter_is_refused(start_new_cluster, tmp_path):
    initial = {"bn.num_batches_tracked": np.zeros(1, np.int64), "embeddings.position_ids": np.arange(2**18)}
    (model_path := tmp_path / "model.safetensors").write_bytes(encode_tensors(initial))
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", model_path=model_path)
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(["text"]), tmp_path / "state") as client:
        for task, changed_name in zip(client.iter_tasks(), reversed(initial), strict=True):
            task.load_model()
            for batch in task.iter_batches():
                batch.mark_trained()
            delta = {name: 0 * values for name, values in initial.items()}
            delta[changed_name][-1] = 20
            refusal = pytest.raises(InputError, match="position_ids', which is a constant")
            with refusal if "position_ids" in changed_name else contextlib.nullcontext():
                assert task.submit(delta).accepted
