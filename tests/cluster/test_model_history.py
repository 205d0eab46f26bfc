"""A `mean` run with a bad member, as its operator sees it, on real processes."""

import asyncio
import contextlib
import json

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from bodega.protocol.errors import InputError
from bodega.protocol.model.slices import MIN_SLICE_BYTES
from tests.cluster.commands import create_client, run_command


def test_operator_finds_a_refused_member_and_exports_an_earlier_version(start_new_cluster, tmp_path, caplog):
    model = {
        "weight": np.zeros(MIN_SLICE_BYTES // 4 + 9, np.float32),
        "bn.running_var": np.ones(2, np.float32),
    }
    save_file(model, tmp_path / "initial.safetensors")
    cluster = start_new_cluster(
        model_path=tmp_path / "initial.safetensors",
        settings={"store": {"model_retention_seconds": 0.0}},
        upload_encoding="int4",  # It encodes a constant delta exactly.
    )

    def export_model(*arguments):
        run_command("model", "export", cluster.path, "--output", tmp_path / "out", *arguments)
        return load_file(tmp_path / "out")

    async def train_together(steps):
        """Each member's delta is its step, and its variance falls to 0.01."""
        async with contextlib.AsyncExitStack() as stack:
            tasks = []
            for name in steps:
                client = await stack.enter_async_context(create_client(cluster, name, [name]))
                tasks.append(task := await anext(client.iter_tasks()))
                variance = (await task.load_model())["bn.running_var"]
                assert [batch.texts async for batch in task.iter_batches()] == [[name]]
            for task, step in zip(tasks, steps.values(), strict=True):
                delta = {"weight": np.full_like(model["weight"], step), "bn.running_var": 0.01 - variance}
                task.add_trained_tokens(1000)
                if step < 1e30:
                    assert (await task.submit(delta)).accepted
                    continue
                for _ in range(2):
                    with pytest.raises(InputError, match=r"is 1.45e\+33, above the limit of 1.45e\+04"):
                        await task.submit(delta)

    asyncio.run(train_together({"bad": 1e30, "a": 1, "b": 2, "c": 3}))
    assert "ended after a rejected update" in caplog.text
    assert "with its lease" not in caplog.text
    first = export_model()
    np.testing.assert_allclose(first["weight"], 2, rtol=1e-6)
    np.testing.assert_allclose(first["bn.running_var"], 0.01, rtol=1e-4)
    asyncio.run(train_together({"alone": 2}))
    np.testing.assert_allclose(export_model()["weight"], 4, rtol=1e-6)

    updates = json.loads(run_command("model", "updates", cluster.path, "--json").stdout)
    assert [(row["member"], row["record_count"], row["token_count"], row["share"]) for row in updates] == [
        *((name, 1, 1024, 1 / 3) for name in "abc"),
        ("alone", 1, 1024, 1.0),
    ]
    assert updates[0]["norm"] == pytest.approx(model["weight"].size ** 0.5)
    assert len(run_command("model", "updates", cluster.path, "--member", "b").stdout.splitlines()) == 2
    assert "bad" in run_command("status", cluster.path).stdout.partition("1 refused")[2]

    versions = json.loads(run_command("model", "list", cluster.path, "--json").stdout)
    assert [row["last_update_number"] for row in versions[-2:]] == [3, 4]
    np.testing.assert_array_equal(
        export_model("--version", versions[-2]["version"])["weight"], first["weight"]
    )
    assert not export_model("--version", 0)["weight"].any()
    result = run_command(
        "model", "export", cluster.path, "--output", tmp_path / "out", "--version", 99, expected_exit_code=2
    )
    assert f"the newest one before it is {versions[-1]['version']}" in result.stderr

    run_command("model", "limit", cluster.path, "--max-rms", "nan", expected_exit_code=2)
    limits = json.loads(run_command("model", "limit", cluster.path, "--max-ratio", "inf", "--json").stdout)
    assert limits == {"max_ratio": None, "max_rms": 1e3, "max_buffer_rms": 1e12}
    asyncio.run(train_together({"large": 500}))
