"""The next run has the same authority, but admits neither servers nor clients of the previous run."""

import asyncio

import msgspec
import pytest

from bodega.client.enrollment import refresh_credentials
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.node import layout
from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import AccessDeniedError, OutcomeUnknownError, TagKeyMismatchError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.shard_messages import LookUpTags
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from bodega.runtime.config_file import read_config_file
from bodega.transport.channel import Channel
from bodega.transport.tls import bind_to_run, create_runtime
from tests.cluster.commands import run_command
from tests.cluster.test_init import MACHINES


@pytest.fixture
def runs(create_cluster, tmp_path):
    previous_run, next_run = create_cluster(node_count=1), ClusterDirectory(tmp_path / "next")
    previous_run.add_member("library", tmp_path / "library.toml")
    run_command("init", next_run.path, "--previous-run", previous_run.path)
    try:
        asyncio.run(launch_cluster(next_run))
        yield previous_run, next_run
    finally:
        stop_cluster(next_run)


def call_process(identity, process, request):
    async def send_request():
        channel = Channel(create_runtime(identity).network, process)
        try:
            return await asyncio.wait_for(channel.start_call(request), 60)
        finally:
            channel.close(OutcomeUnknownError("closed"))

    return asyncio.run(send_request())


def test_server_certificates_of_the_previous_run_are_refused(runs):
    topology = runs[1].read_topology()
    ledger = topology.processes[topology.replicas[LEDGER_GROUP][0]]
    for get_path in (layout.get_config_path, layout.get_gateway_config_path):
        previous, current = (
            read_config_file(get_path(run.get_node_directory(ledger.node)), NodeConfig).tls for run in runs
        )
        previous = msgspec.structs.replace(previous, node_name_suffix=current.node_name_suffix)
        assert call_process(current, ledger, WatchControlState(-1))
        with pytest.raises(AccessDeniedError, match="another run"):
            call_process(previous, ledger, WatchControlState(-1))


def test_a_member_without_alpn_can_only_refresh_its_credentials(runs, tmp_path):
    credentials = asyncio.run(refresh_credentials(tmp_path / "library.toml"))
    requests = {ProcessRole.GATEWAY: LookUpTags(0, bytes(16)), ProcessRole.KEY_SERVICE: EvaluateElements(b"")}
    for role, request in requests.items():
        process = credentials.topology.processes[credentials.topology.get_process_names(role)[0]]
        call_process(bind_to_run(credentials), process, request)
        with pytest.raises(TagKeyMismatchError, match="ALPN"):
            call_process(credentials.tls, process, request)


def test_a_certificate_file_of_the_previous_run_is_not_installed(tmp_path):
    (tmp_path / "machines.toml").write_text(MACHINES)
    run_command("init", tmp_path / "first", "--machines", tmp_path / "machines.toml", "--shards", 1)
    run_command("node", "renew", tmp_path / "first")
    run_command(
        "init", tmp_path / "next", "--trust-members-file", "--previous-run", tmp_path / "first", "--shards", 1
    )
    paths = [tmp_path / "first/certificates/a.toml", tmp_path / "next/nodes/a"]
    assert "another run" in run_command("node", "install-certificate", *paths, expected_exit_code=2).stderr
