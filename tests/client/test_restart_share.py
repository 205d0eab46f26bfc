"""A killed client's task takes no share from the client that replaces it."""

import asyncio
import subprocess
import sys

import numpy as np

import bodega
from bodega.cluster.health.update_reports import iter_update_reports
from bodega.protocol.tensors import encode_tensors

KILLED_CLIENT = """
import os, sys, bodega
with bodega.Client(sys.argv[1], bodega.Texts(["a", "b"]), sys.argv[2]) as client:
    task = next(client.iter_tasks(1))
    task.load_model()
    os._exit(0)
"""


def test_member_alone_keeps_its_share_after_a_kill(start_new_cluster, tmp_path):
    (model_path := tmp_path / "model.safetensors").write_bytes(encode_tensors({"weight": np.zeros(2)}))
    cluster = start_new_cluster(
        node_count=1, tag_scheme="shared-key", model_path=model_path, lease_seconds=120
    )
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    subprocess.run(
        [sys.executable, "-c", KILLED_CLIENT, tmp_path / "member.toml", tmp_path / "state"], check=True
    )
    with bodega.Client(credentials, bodega.Texts(["c"]), tmp_path / "state") as client:
        for task in client.iter_tasks():
            list(task.iter_batches())
            task.submit(task.load_model())

    async def list_shares():
        return [report.share async for report in iter_update_reports(cluster, 0, None)]

    assert asyncio.run(list_shares()) == [1]
