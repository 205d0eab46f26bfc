"""Open bugs of submissions, statistics and attestations; see docs/known-bugs.md."""

import asyncio

import numpy as np
import pytest

import bodega
from bodega.protocol.model.model_metadata import (
    ADAPTER_CONFIG_KEY,
    ADAPTER_LAYOUT_KEY,
    BUFFER_NAMES_KEY,
    AdapterLayout,
    encode_compressed,
)
from bodega.protocol.shard_messages import TagState
from bodega.protocol.tensors import encode_tensors
from bodega.shard import freed_set
from tests.client.simulated import create_texts, simulate
from tests.client.test_takeover import SHARED_TEXTS
from tests.client.test_weights_as_delta import MATRIX
from tests.cluster.commands import run_command

LORA_NAME = "base_model.model.linear.lora_A.default.weight"
ADAPTER_METADATA = {
    ADAPTER_CONFIG_KEY: '{"peft_type": "LORA"}',
    ADAPTER_LAYOUT_KEY: encode_compressed(AdapterLayout({LORA_NAME.replace(".default", ""): LORA_NAME})),
}


@pytest.fixture
def start_run(start_new_cluster, tmp_path):
    """Return a function of the initial model. It returns the serving cluster and a member's credentials."""

    def start_run_with_model(tensors, metadata=None, **options):
        (model_path := tmp_path / "initial.safetensors").write_bytes(encode_tensors(tensors, metadata))
        cluster = start_new_cluster(
            node_count=1, shard_count=1, tag_scheme="shared-key", model_path=model_path, **options
        )
        return cluster, cluster.add_member("member", tmp_path / "member.toml")

    return start_run_with_model


def check_weights_are_refused(task):
    weights = task.load_model()
    np.testing.assert_allclose(weights["w"], MATRIX)
    list(task.iter_batches())
    with pytest.raises(bodega.InputError, match="weights themselves"):
        task.submit({"w": weights["w"] + MATRIX.T / 100})


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K115: a correct delta can be equal")
def test_weights_are_refused_as_a_delta_of_a_model_that_started_at_zero(start_run, tmp_path):
    _, credentials = start_run({"w": np.zeros_like(MATRIX)})
    with bodega.Client(credentials, bodega.Texts(["a", "b"]), tmp_path / "state") as client:
        task = next(tasks := client.iter_tasks(1))
        task.load_model()
        list(task.iter_batches())
        assert task.submit(weights={"w": MATRIX}).accepted
        check_weights_are_refused(next(tasks))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K115: a sum run is not checked")
def test_weights_are_refused_as_a_delta_in_a_sum_run(start_run, tmp_path):
    _, credentials = start_run({"w": MATRIX}, aggregation="sum")
    with bodega.Client(credentials, bodega.Texts(["a"]), tmp_path / "state") as client:
        tasks = client.iter_tasks(1)
        check_weights_are_refused(next(tasks))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K206: the shard has evicted the freed tags")
@simulate(shard_count=1)
async def test_takeovers_are_counted_beyond_the_capacity_of_the_freed_set(harness, monkeypatch):
    monkeypatch.setattr(freed_set, "_MAX_TAG_COUNT", len(SHARED_TEXTS) - 1)
    async with harness.create_client(create_texts(3000, "own") + SHARED_TEXTS) as survivor:
        async with harness.create_client(SHARED_TEXTS) as holder:
            await harness.train_task(await anext(holder.iter_tasks(300)))
            await anext(survivor.iter_tasks(100))
        await asyncio.sleep(30)  # Virtual time.
        if set(states := await harness.look_up_texts(survivor, SHARED_TEXTS)) != {TagState.CONTESTED}:
            pytest.fail(f"the records were not taken over: {set(states)}")
        assert survivor.get_statistics().taken_over_record_count == len(SHARED_TEXTS)


@pytest.mark.parametrize(
    ("tensor_name", "metadata", "file_name"),
    [
        (LORA_NAME, ADAPTER_METADATA, "adapter_model.safetensors"),
        pytest.param(
            "layer._checkpoint_wrapped_module.weight",
            {BUFFER_NAMES_KEY: "[]"},
            "exported.safetensors",
            marks=pytest.mark.xfail(
                strict=True, raises=bodega.VerificationError, reason="K597: the export renames tensors"
            ),
        ),
    ],
    ids=["adapter", "checkpoint-prefix"],
)
def test_export_of_the_attested_version_is_verified(start_run, tmp_path, tensor_name, metadata, file_name):
    cluster, credentials = start_run({tensor_name: MATRIX}, metadata)
    path = tmp_path / "attestation.json"
    attestation = bodega.attest_records(
        credentials, bodega.Texts(["a"]), path, state_directory=tmp_path / "state"
    )
    fingerprint = attestation.authority_fingerprint
    run_command(
        "attestation", "verify", path, "--authority", fingerprint, "--model", tmp_path / "initial.safetensors"
    )
    run_command("model", "export", cluster.path, "--output", tmp_path / file_name)
    bodega.verify_attestation(path, fingerprint, model=tmp_path / file_name)


def test_an_altered_adapter_is_not_verified(start_run, tmp_path):
    name_a, name_b = LORA_NAME, LORA_NAME.replace("lora_A", "lora_B")
    _, credentials = start_run({name_a: MATRIX, name_b: -MATRIX})
    path, model_path = tmp_path / "attestation.json", tmp_path / "adapter_model.safetensors"
    bodega.attest_records(credentials, bodega.Texts(["a"]), path, state_directory=tmp_path / "state")
    saved_a, saved_b = (name.replace(".default", "") for name in (name_a, name_b))
    model_path.write_bytes(encode_tensors({saved_a: MATRIX, saved_b: -MATRIX}))
    bodega.verify_attestation(path, credentials, model=model_path)
    for tensors in (
        {saved_a: -MATRIX, saved_b: MATRIX},
        {saved_a: MATRIX, name_b: -MATRIX},
        {saved_a: MATRIX, saved_b: -MATRIX, name_a: MATRIX},
        {saved_a: MATRIX, saved_b: -MATRIX, "base_model.model.score.weight": MATRIX},
    ):
        model_path.write_bytes(encode_tensors(tensors))
        with pytest.raises(bodega.VerificationError, match="does not have the tensors"):
            bodega.verify_attestation(path, credentials, model=model_path)
