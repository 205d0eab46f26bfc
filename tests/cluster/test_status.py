"""What `bodega status` reports while a real cluster restarts, and after it has lost its model."""

import asyncio
import json
import shutil

import aiohttp

from bodega.cluster.dashboard.server import serve_dashboard
from bodega.cluster.health.status import fetch_status
from bodega.cluster.launcher import launch_cluster, start_cluster, stop_cluster
from bodega.node.status_poll import StatusPoll
from bodega.node.supervisor import terminate_pids
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.tls import TlsNetwork
from tests.cluster.commands import check_model, get_pids, get_status, run_command, train_texts, wait_until

TEXTS = [f"record {number}" for number in range(700)]


def test_counts_are_current_or_unknown_during_a_restart_and_a_lost_model_is_an_outage(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=2)
    train_texts(cluster, "member", TEXTS)
    check_model(cluster, TEXTS)
    update_count = get_status(cluster).accepted_update_count
    wait_until(lambda: all(len(set(g.applied_indexes.values())) == 1 for g in get_status(cluster).groups))
    stop_cluster(cluster)

    async def check_status_during_start():
        launch = asyncio.create_task(launch_cluster(cluster))
        while not launch.done():
            status = await fetch_status(cluster)
            assert status.done_tag_count in (None, len(TEXTS))
            assert status.accepted_update_count in (None, update_count)
            await asyncio.sleep(0.02)
        await launch

    asyncio.run(check_status_during_start())
    stop_cluster(cluster)
    for directory in cluster.path.glob("nodes/*/data/*-store"):
        shutil.rmtree(directory)
    start_cluster(cluster)
    wait_until(lambda: any("newest model version" in p.description for p in get_status(cluster).problems))
    assert "not serving" in run_command("status", cluster.path, expected_exit_code=1).output


def test_handshakes_that_outlast_a_poll_are_no_outage(start_new_cluster, monkeypatch):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    connect = TlsNetwork.connect

    async def connect_slowly(*arguments):
        await asyncio.sleep(2.5)
        await connect(*arguments)

    monkeypatch.setattr(TlsNetwork, "connect", connect_slowly)
    status = json.loads(run_command("status", cluster.path, "--json").stdout)
    assert (status["is_serving"], status["done_tag_count"]) == (True, 0)
    run_command("up", cluster.path, "--detach", "--timeout-seconds", 20)

    async def wait_for_serving_snapshot():
        url = asyncio.get_running_loop().create_future()
        server = asyncio.create_task(serve_dashboard(cluster, 0, url.set_result))
        async with asyncio.timeout(40), aiohttp.ClientSession(await url) as session:
            while not (await (await session.get("/snapshot.json")).json())["snapshot"]["status"][
                "is_serving"
            ]:
                await asyncio.sleep(0.2)
        await cancel_tasks([server])

    asyncio.run(wait_for_serving_snapshot())


def test_silent_processes_mean_neither_a_lost_model_nor_a_current_count(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1)
    pids = get_pids(cluster)
    terminate_pids([pid for name, pid in pids.items() if name.endswith("-store")])
    (problem,) = wait_until(
        lambda: [p for p in get_status(cluster).problems if "newest model version" in p.description]
    )
    assert "new run" not in problem.action
    terminate_pids([pid for name, pid in pids.items() if name.startswith("server-1-registry")])
    wait_until(lambda: get_status(cluster).done_tag_count == 0)
    terminate_pids([pid for name, pid in pids.items() if name.startswith("server-2-registry")])
    status = get_status(cluster)
    assert (status.done_tag_count, status.accepted_update_count) == (None, None)


def test_failing_disks_that_block_every_upload_are_an_outage(start_new_cluster, monkeypatch):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1)
    failing_names = {"server-1-store"}
    monkeypatch.setattr(StatusPoll, "has_working_disk", lambda _, name: name not in failing_names)
    run_command("status", cluster.path)
    failing_names.add("server-2-store")
    assert "not serving" in run_command("status", cluster.path, expected_exit_code=1).output
