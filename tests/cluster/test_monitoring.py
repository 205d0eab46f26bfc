"""The HTTP endpoints of server processes."""

import asyncio
import json
import time
import urllib.error
import urllib.request
from unittest import mock

import pytest
from prometheus_client.parser import text_string_to_metric_families

import bodega
from bodega.client.fake_trainer import create_fake_model
from bodega.cluster.health.status import fetch_status
from bodega.node.monitoring import serve_monitoring
from bodega.node.supervisor import terminate_pids
from bodega.protocol.process_messages import GroupStatus, ProcessStatus

RECORDS = [{"text": f"record {number}"} for number in range(1234)]


def fetch_url(url, **headers):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=60) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def train_records(client):
    for task in client.iter_tasks():
        list(task.iter_batches())
        task.submit(create_fake_model())


def test_metrics_count_the_run_and_readiness_follows_the_majority(start_new_cluster, tmp_path):
    cluster = start_new_cluster(tag_scheme="shared-key")
    with bodega.Client(cluster.add_member("a", tmp_path / "a.toml"), RECORDS, tmp_path / "state") as client:
        train_records(client)
    processes = asyncio.run(fetch_status(cluster)).processes
    samples = []
    for process in processes:
        assert fetch_url(f"http://{process.http_address}/healthz") == (200, "ok\n")
        families = text_string_to_metric_families(fetch_url(f"http://{process.http_address}/metrics")[1])
        samples += [sample for family in families for sample in family.samples]
    done_samples = sorted(
        (s.value, s.labels["group"]) for s in samples if s.name == "bodega_group_done_tag_count"
    )
    assert sum({group: value for value, group in done_samples}.values()) == len(RECORDS)
    assert sum(sample.value for sample in samples if sample.name == "bodega_claim_seconds_count") > 0

    survivor, *others = (process for process in processes if process.role == "registry")
    log_path = cluster.get_local_process(cluster.read_topology().processes[survivor.name]).log_path
    assert json.loads(log_path.read_text().splitlines()[0])["process"] == survivor.name
    while fetch_url(f"http://{survivor.http_address}/readyz")[0] != 200:
        time.sleep(0.1)
    gateway_url = next(f"http://{p.http_address}/readyz" for p in processes if p.role == "gateway")
    while fetch_url(gateway_url)[0] != 200:
        time.sleep(0.1)
    terminate_pids(process.pid for process in others)
    while (reply := fetch_url(f"http://{survivor.http_address}/readyz"))[0] != 503:
        time.sleep(0.1)
    assert "leader None" in reply[1]
    while (reply := fetch_url(gateway_url))[0] != 503:
        time.sleep(0.1)
    assert "no leader of the ledger" in reply[1]


@pytest.mark.parametrize(
    ("metrics", "error", "expected_reply"),
    [
        ({"is_disk_failing": 0}, None, (200, "ok\n")),
        ({"is_disk_failing": 1}, None, (503, "syncs to the disk fail or hang\n")),
        ({}, "No space left on device", (503, "ledger: No space left on device\n")),
    ],
)
def test_a_process_that_cannot_write_is_not_ready(metrics, error, expected_reply):
    async def fetch_readiness():
        replica = {"role": "follower", "leader": "a", "is_catching_up": False, "error": error}
        status = ProcessStatus(1, 0.0, 0, 1, metrics, {"ledger": GroupStatus(replica, {})})
        server = mock.Mock(get_status=lambda: status, info=mock.Mock(http_address="127.0.0.1:0"))
        async with serve_monitoring(server) as port:
            return await asyncio.to_thread(fetch_url, f"http://127.0.0.1:{port}/readyz")

    assert asyncio.run(fetch_readiness()) == expected_reply
