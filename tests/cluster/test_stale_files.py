"""The ledger is the authority, and the directory and the operators' files are its caches."""

import asyncio
import contextlib
import time
import types

import pytest
from msgspec.structs import replace

from bodega.cluster.access.invitations import invite_members
from bodega.cluster.access.operator_file import OperatorCredentials, OperatorFile
from bodega.cluster.access.operators import refresh_operator
from bodega.cluster.access.roster_exchange import exchange_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.update_reports import iter_update_reports
from bodega.cluster.planning.plan import OPERATOR
from bodega.cluster.upgrades.finalization import finalize_upgrade
from bodega.node import layout
from bodega.protocol.access.access_messages import (
    AccessRecords,
    ClusterDescription,
    DescribeCluster,
    GetAccessRecords,
    IssueCertificate,
    TokenRecord,
)
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import SetTopology, WatchControlState
from bodega.protocol.revocations import (
    NUMBERS_PER_GENERATION,
    describe_revocation,
    find_current_key,
    list_past_key_ids,
)
from bodega.protocol.run.run_settings import get_initial_settings
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.raft.settings import MAX_COMMAND_BYTES
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.transport.router import Router
from tests.cluster.commands import run_command
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import CONFIG, OWNER, LocalLedger, build_update, run_ledger


@pytest.fixture
def connect_ledger(monkeypatch, tmp_path):
    """Return a context manager within which every router calls one finalized ledger in this process."""

    @contextlib.asynccontextmanager
    async def run_finalized_ledger(topology):
        (ledger_path := tmp_path / "ledger").mkdir()
        async with run_ledger(ledger_path, config=replace(CONFIG, topology=topology)) as ledger:
            await ledger.call(replace(FINALIZATION, pinned_processes=list(topology.processes.values())))
            monkeypatch.setattr(Router, "call_leader", lambda _, request, *__: ledger.call(request, OPERATOR))
            yield ledger

    monkeypatch.setattr(ClusterDirectory, "is_stopped", lambda _: False)
    monkeypatch.setattr(ClusterDirectory, "is_idle", lambda *_: False)
    return run_finalized_ledger


def write_operator_file(cluster, path):
    config = cluster.read_config()
    write_config_file(
        path, OperatorCredentials(config.format_version, config.operator_tls, config.plan, config.machines)
    )
    return OperatorFile(path)


def test_connection_to_the_previous_run_leaves_a_refreshed_file_unchanged(
    create_cluster, monkeypatch, tmp_path
):
    async def skip_pull(*_):
        pass

    async def refresh_while_connected():
        async with operator_file.connect_as_operator() as router:
            router.update_topology(replace(router.topology, version=router.topology.version + 1))
            write_operator_file(next_run, operator_file.path)

    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    next_run = create_cluster(previous_run_path=previous_run.path)
    operator_file = write_operator_file(previous_run, tmp_path / "operator.toml")
    monkeypatch.setattr("bodega.cluster.access.operator_file.pull_roster", skip_pull)
    asyncio.run(refresh_while_connected())
    assert operator_file.read_topology() == next_run.read_topology()


def test_invitation_with_an_existing_output_file_adds_no_member(create_cluster, monkeypatch, tmp_path):
    async def skip_exchange(*_):
        pass

    async def issue_identities(
        _, subjects, results
    ):  # The ledger records each subject of an IssueCertificate.
        added_names.extend(subject.name for subject in subjects)
        results.extend(map(cluster.issue_member_identity, subjects))

    added_names, cluster = [], create_cluster(node_count=1, tag_scheme="shared-key")
    operator_file = write_operator_file(cluster, tmp_path / "operator.toml")
    (output_path := tmp_path / "tokens.csv").write_text("name,token\n")
    monkeypatch.setattr("bodega.cli.member.exchange_roster", skip_exchange)
    monkeypatch.setattr(OperatorFile, "request_identities", issue_identities)
    run_command(
        "member", "invite", operator_file.path, "archive", "--output", output_path, expected_exit_code=2
    )
    assert added_names == []


def test_interrupted_invitation_keeps_the_tokens_of_the_added_members(create_cluster, monkeypatch, tmp_path):
    async def call_leader(_, request, *__):
        if not isinstance(request, IssueCertificate) or request.subject.name == "museum":
            raise RequestRefusedError("the ledger has no leader")
        return cluster.issue_member_identity(request.subject).certificate

    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    operator_file = write_operator_file(cluster, tmp_path / "operator.toml")
    monkeypatch.setattr(Router, "call_leader", call_leader)
    with pytest.raises(RequestRefusedError):
        invite_members(operator_file, ["archive", "library", "museum"], path := tmp_path / "tokens.csv")
    assert [line.split(",")[0] for line in path.read_text().splitlines()] == ["name", "archive", "library"]


def test_deferred_revocation_covers_a_lost_key_by_the_time_of_the_ledger(create_cluster, connect_ledger):
    async def resend_revocation():
        async with connect_ledger(cluster.read_topology()) as ledger:
            await exchange_roster(cluster)
            return (await ledger.call(WatchControlState(-1), OPERATOR)).revoked_members

    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    first_key = Peer(Role.MEMBER, "library", 3 * NUMBERS_PER_GENERATION + 1)
    lost_key = find_current_key(first_key, list_past_key_ids(first_key, time.time() - 60))
    roster = cluster.read_roster().add_members(["library"]).start_revocation("library")
    cluster.write_roster(roster.revoke_past_keys(Role.MEMBER, "library", time.time() - 1800))
    assert describe_revocation(lost_key, asyncio.run(resend_revocation()))


def test_finalization_updates_a_directory_with_a_stale_cluster_version(create_cluster, tmp_path):
    async def finalize_again():
        async with run_ledger(ledger_path) as ledger:
            for request in (FINALIZATION, SetTopology(CONFIG.topology)):
                await ledger.call(request, OPERATOR)
            router = types.SimpleNamespace(call_leader=lambda request, _: ledger.call(request, OPERATOR))
            await finalize_upgrade(cluster, router)

    (ledger_path := tmp_path / "ledger").mkdir()
    cluster = create_cluster(node_count=1, tag_scheme="shared-key", cluster_version=5)
    asyncio.run(finalize_again())
    assert cluster.read_config().plan.known_cluster_version == LATEST_CLUSTER_VERSION


def test_command_succeeds_if_a_newer_topology_cannot_be_saved(create_cluster, monkeypatch):
    def refuse_write(*_):
        raise InputError("cannot write cluster.toml: No space left on device")

    async def learn_topology():
        async with cluster.connect_as_operator() as router:
            router.update_topology(replace(router.topology, version=router.topology.version + 1))

    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    monkeypatch.setattr("bodega.cluster.files.cluster_file.write_config_file", refuse_write)
    monkeypatch.setattr(type(cluster), "is_idle", lambda *_: False)
    asyncio.run(learn_topology())

    assert cluster.read_operator_credentials().topology.version == 2


def test_roster_exchange_updates_the_addresses_and_the_cluster_version(create_cluster, connect_ledger):
    async def exchange_with_newer_ledger():
        async with connect_ledger(replace(cluster.read_topology(), version=4)):
            await exchange_roster(cluster)

    cluster = create_cluster(node_count=1, tag_scheme="shared-key", cluster_version=5)
    asyncio.run(exchange_with_newer_ledger())
    plan = ClusterDirectory(cluster.path).read_config().plan
    assert (plan.topology.version, plan.known_cluster_version) == (4, FINALIZATION.version)


def test_tokens_of_50_000_members_reach_the_ledger(create_cluster, connect_ledger, monkeypatch):
    def propose_bounded_command(ledger, command):
        assert len(command) <= MAX_COMMAND_BYTES
        return propose_command(ledger, command)

    async def deliver_tokens():
        async with connect_ledger(cluster.read_topology()) as ledger:
            await exchange_roster(operator_file)
            return (await ledger.call(GetAccessRecords(), OPERATOR)).tokens

    propose_command, cluster = (
        LocalLedger.propose_command,
        create_cluster(node_count=1, tag_scheme="shared-key"),
    )
    monkeypatch.setattr(LocalLedger, "propose_command", propose_bounded_command)
    tokens = tuple(TokenRecord(2**39 + index, 0, False, 2**31, "r" * 16) for index in range(50_000))
    operator_file = write_operator_file(cluster, cluster.path / "admin.toml")
    operator_file.update_roster(lambda roster: roster.merge_access(AccessRecords(tokens=tokens)))
    assert asyncio.run(deliver_tokens()) == tokens


def test_updates_of_a_member_that_only_the_ledger_knows_are_listed(create_cluster, connect_ledger):
    async def list_update_members():
        async with connect_ledger(CONFIG.topology) as ledger:
            await ledger.call(build_update(await ledger.open_session(), "update", 0, 10))
            return [report.member async for report in iter_update_reports(cluster, 0, OWNER.name)]

    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    assert asyncio.run(list_update_members()) == [OWNER.name]


@pytest.mark.parametrize("has_recorded_machines", [True, False])
def test_refresh_replaces_the_machines_of_the_previous_run(
    create_cluster, monkeypatch, tmp_path, has_recorded_machines
):
    async def fetch_run(*_):
        return next_run.read_config().plan

    async def describe_cluster(_, request, *__):
        if not isinstance(request, DescribeCluster):
            raise RequestRefusedError("the ledger has no leader")
        recorded = node_config.machines if has_recorded_machines else ()
        return ClusterDescription({}, {}, get_initial_settings(node_config.manifest), (), True, b"", recorded)

    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    server, aggregator = previous_run.read_config().machines.values()
    machines = [replace(server, host="127.0.0.2", listen_host="127.0.0.3"), aggregator]
    next_run = create_cluster(previous_run_path=previous_run.path, machines=machines)
    node_config = read_config_file(
        layout.get_config_path(next_run.get_node_directory(server.name)), NodeConfig
    )
    operator_file = write_operator_file(previous_run, tmp_path / "admin.toml")
    monkeypatch.setattr("bodega.cluster.access.operators.fetch_run", fetch_run)
    monkeypatch.setattr(Router, "call_leader", describe_cluster)
    asyncio.run(refresh_operator(operator_file.path, None))
    expected_machines = machines if has_recorded_machines else [aggregator]
    assert list(operator_file.read_config().machines.values()) == expected_machines
