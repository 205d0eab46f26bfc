"""A real Prometheus scrapes a cluster through `bodega monitoring serve`."""

import asyncio
import contextlib
import json
import re
import subprocess
import sys
import urllib.error
import urllib.parse

import msgspec

from bodega.cluster.health.exporter import serve_exporter
from bodega.cluster.planning.ports import reserve_port_range
from bodega.node.supervisor import terminate_pids
from bodega.protocol.identity import Peer, Role
from bodega.runtime.config_file import write_config_file
from bodega.transport.certificates import issue_identity
from tests.cluster.test_alerts import ALERTS_PATH
from tests.cluster.test_monitoring import fetch_url
from tests.programs import require_program
from tests.waiting import wait_until

BODEGA = [sys.executable, "-m", "bodega"]


@contextlib.contextmanager
def run_program(*arguments):
    with subprocess.Popen(arguments) as process:
        try:
            yield
        finally:
            process.kill()


@require_program("prometheus")
def test_prometheus_scrapes_every_process_and_follows_the_topology(start_new_cluster, tmp_path):
    def query_labels(query, label="instance"):
        with contextlib.suppress(urllib.error.URLError, json.JSONDecodeError):  # It is still starting.
            _, body = fetch_url(f"http://127.0.0.1:{port + 1}/api/v1/query?query={urllib.parse.quote(query)}")
            return {series["metric"][label] for series in json.loads(body)["data"]["result"]}

    def wait_for_labels(query, expected_values, label="instance"):
        asyncio.run(wait_until(lambda: query_labels(query, label) == set(expected_values)))

    cluster, port = start_new_cluster(node_count=1, tag_scheme="shared-key"), reserve_port_range(4)
    config = subprocess.check_output([*BODEGA, "monitoring", "config", f"--port={port}"], text=True)
    (tmp_path / "prometheus.yml").write_text(config.replace("15s", "1s"))
    credentials_path = tmp_path / "prometheus.toml"
    arguments = [cluster.path, "prometheus", "--metrics-only", "--output", credentials_path]
    subprocess.run([*BODEGA, "operator", "add", *arguments], check=True)
    with (
        run_program(*BODEGA, "monitoring", "serve", credentials_path, f"--port={port}"),
        run_program(
            "prometheus",
            f"--config.file={tmp_path}/prometheus.yml",
            f"--storage.tsdb.path={tmp_path}/prometheus",
            f"--web.listen-address=127.0.0.1:{port + 1}",
        ),
    ):
        initial_processes = cluster.read_topology().processes
        wait_for_labels("bodega_resident_memory_bytes > 0", initial_processes)
        metric_names = set(re.findall(r"bodega_\w+", ALERTS_PATH.read_text()))
        wait_for_labels(f'{{__name__=~"{"|".join(metric_names)}"}}', metric_names, "__name__")
        wait_for_labels(
            "bodega_certificate_expiry_unix_time > time()", [*initial_processes, "bodega-exporter"]
        )

        machine = {"name": "extra", "host": "127.0.0.1", "zone": "west", "roles": ["aggregator"]}
        machines_path = tmp_path / "machines.toml"
        machines_path.write_bytes(msgspec.toml.encode({"machines": [machine | {"base_port": port + 2}]}))
        subprocess.run([*BODEGA, "node", "add", cluster.path, "--machines", machines_path], check=True)
        wait_for_labels('up{node="extra",zone="west",role="aggregator"} == 1', ["extra-aggregator"])
        process = cluster.read_topology().processes["extra-aggregator"]
        terminate_pids([cluster.get_local_process(process).read_pid()])
        wait_for_labels("up == 0", [process.name])
        subprocess.run([*BODEGA, "node", "remove", cluster.path, "extra"], check=True)
        wait_for_labels("up", [*initial_processes, "bodega-exporter"])

        subprocess.run([*BODEGA, "operator", "revoke", cluster.path, "prometheus"], check=True)
        wait_for_labels("up == 0", initial_processes)


def test_every_process_refuses_a_member_until_the_certificate_is_replaced(start_new_cluster):
    async def scrape_processes(url):
        urls = [url.replace("targets", f"metrics/{name}") for name in config.plan.topology.processes]
        return {
            code for code, _ in await asyncio.gather(*(asyncio.to_thread(fetch_url, url) for url in urls))
        }

    async def run_scenario():
        urls = []
        exporter = asyncio.create_task(serve_exporter(cluster, 0, urls.append))
        (url,) = await wait_until(lambda: urls)
        assert await scrape_processes(url) == {502}
        assert (await asyncio.to_thread(fetch_url, url, Host="example.org"))[0] == 403
        assert (await asyncio.to_thread(fetch_url, url.replace("targets", "metrics/unknown")))[0] == 404
        write_config_file(cluster.config_path, config)
        async with asyncio.timeout(60):
            while await scrape_processes(url) != {200}:
                await asyncio.sleep(0.1)
        exporter.cancel()

    cluster = start_new_cluster(node_count=1)
    config = cluster.read_config()
    member_tls = issue_identity(config.authority, Peer(Role.MEMBER, "alice", 1))
    write_config_file(cluster.config_path, msgspec.structs.replace(config, operator_tls=member_tls))
    asyncio.run(run_scenario())
