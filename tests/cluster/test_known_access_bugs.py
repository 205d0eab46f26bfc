"""Open bugs of the next run, named operators and alerts; see docs/known-bugs.md."""

import asyncio
import contextlib
import types

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from bodega.cluster.access.operator_file import OperatorCredentials, OperatorFile
from bodega.cluster.planning.plan import OPERATOR
from bodega.cluster.upgrades.finalization import finalize_upgrade
from bodega.node import layout
from bodega.protocol.access_messages import AccessRecords, GetAccessRecords, MergeAccessRecords, TokenRecord
from bodega.protocol.config import NodeConfig
from bodega.protocol.enrollment_messages import CertifyMember, EnrollMember
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import SetTopology
from bodega.protocol.member_messages import ListMemberNames
from bodega.protocol.run_settings import check_member_quota, get_initial_settings
from bodega.protocol.topology import LEDGER_GROUP
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.disk import Disk
from bodega.transport.certificates import encode_public_key, generate_key
from tests.cluster import test_alerts
from tests.cluster.commands import run_command
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import CONFIG, NODE, run_ledger
from tests.programs import require_program


def save_ledger_limits(cluster, **limits):
    cluster.save_run_settings(replace(get_initial_settings(cluster.read_config().plan.manifest), **limits))


def read_node_configs(cluster):
    paths = map(layout.get_config_path, cluster.list_node_directories())
    return {path: read_config_file(path, NodeConfig) for path in paths}


def write_operator_file(cluster, path):
    config = cluster.read_config()
    write_config_file(
        path, OperatorCredentials(config.format_version, config.operator_tls, config.plan, config.machines)
    )
    return OperatorFile(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K463: a ledger limit becomes the node's own")
def test_next_run_keeps_the_quota_of_the_key_nodes(create_cluster):
    previous_run = create_cluster(node_count=1, settings={"key_service": {"max_evaluations_per_member": 70}})
    save_ledger_limits(previous_run, max_evaluations_per_member=9000)
    configs = read_node_configs(create_cluster(previous_run_path=previous_run.path)).values()
    quotas = {c.settings["key_service"]["max_evaluations_per_member"] for c in configs if c.tag_key}
    assert quotas == {70}


@pytest.mark.xfail(strict=True, raises=InputError, reason="K463: the inherited quota is not checked")
def test_member_quota_of_the_next_run_holds_updates_of_a_larger_model(create_cluster, tmp_path):
    save_file({"weight": np.ones(200_000, np.float32)}, model_path := tmp_path / "model.safetensors")
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    save_ledger_limits(previous_run, member_quota_bytes=300_000)
    next_run = create_cluster(previous_run_path=previous_run.path, model_path=model_path)
    for config in read_node_configs(next_run).values():
        check_member_quota(config, config.settings.get("store", {}).get("member_quota_bytes", 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K467: save_topology ignores the run id")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K474: only cluster.toml is inherited")
def test_next_run_keeps_or_refuses_a_setting_edited_in_every_node_file(create_cluster):
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    for path, config in read_node_configs(previous_run).items():
        settings = config.settings | {"store": {"member_quota_bytes": 10**8}}
        write_config_file(path, replace(config, settings=settings))
    with contextlib.suppress(InputError):
        configs = read_node_configs(create_cluster(previous_run_path=previous_run.path)).values()
        assert {c.settings.get("store", {}).get("member_quota_bytes") for c in configs} == {10**8}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K466: only `bodega up` delivers the roster")
def test_ledger_of_the_next_run_lists_inherited_members_without_bodega_up(create_cluster, tmp_path):
    async def list_member_names():
        async with run_ledger(replica.state_path, config=config) as ledger:
            return await ledger.call(ListMemberNames(), OPERATOR)

    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    previous_run.add_member("archive", tmp_path / "archive.toml")
    next_run = create_cluster(previous_run_path=previous_run.path)
    topology = next_run.read_topology()
    process = topology.processes[topology.replicas[LEDGER_GROUP][0]]
    node_directory = next_run.get_node_directory(process.node)
    config = read_config_file(layout.get_config_path(node_directory), NodeConfig)
    replica = ReplicaDirectory(Disk(), layout.get_group_directory(node_directory, process.name, LEDGER_GROUP))
    replica.state_path.mkdir(exist_ok=True)
    assert asyncio.run(list_member_names()) == {previous_run.get_member("archive").number: "archive"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K477: --output is checked last")
def test_invitation_with_an_existing_output_file_adds_no_member(create_cluster, monkeypatch, tmp_path):
    async def skip_exchange(*_):
        pass

    async def issue_identities(_, subjects):  # The ledger records each subject of an IssueCertificate.
        added_names.extend(subject.name for subject in subjects)
        return [cluster.issue_member_identity(subject) for subject in subjects]

    added_names, cluster = [], create_cluster(node_count=1, tag_scheme="shared-key")
    operator_file = write_operator_file(cluster, tmp_path / "operator.toml")
    (output_path := tmp_path / "tokens.csv").write_text("name,token\n")
    monkeypatch.setattr("bodega.cli.member.exchange_roster", skip_exchange)
    monkeypatch.setattr(OperatorFile, "request_identities", issue_identities)
    run_command(
        "member", "invite", operator_file.path, "archive", "--output", output_path, expected_exit_code=2
    )
    assert added_names == []


@require_program("promtool")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K508: the rule includes followers")
def test_lag_of_a_partitioned_follower_raises_no_aggregator_alert(monkeypatch, tmp_path):
    follower_lag = {test_alerts.LAG.replace("e1", "e2"): "0x160 0+60x20"}
    monkeypatch.setitem(test_alerts.SCENARIOS, "partitioned_follower", (follower_lag, None))
    test_alerts.test_only_the_expected_alert_fires("partitioned_follower", tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K472: a finalized ledger skips the pin")
def test_finalization_updates_a_directory_with_a_stale_cluster_version(create_cluster, tmp_path):
    async def finalize_again():
        async with run_ledger(ledger_path) as ledger:
            for request in (FINALIZATION, SetTopology(CONFIG.topology)):
                await ledger.call(request, OPERATOR)
            router = types.SimpleNamespace(call_leader=lambda request, _: ledger.call(request, OPERATOR))
            await finalize_upgrade(cluster, router)

    (ledger_path := tmp_path / "ledger").mkdir()
    cluster = create_cluster(node_count=1, tag_scheme="shared-key", cluster_version=4)
    asyncio.run(finalize_again())
    assert cluster.read_config().plan.known_cluster_version == LATEST_CLUSTER_VERSION


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K506: the token's run_id is not checked")
def test_token_of_the_previous_run_is_not_recorded_as_used(tmp_path):
    async def try_enrollment():
        async with run_ledger(tmp_path) as ledger:
            await ledger.call(FINALIZATION)
            token = TokenRecord(applicant.member_number, applicant.key_version, False, 2**40, "previous run")
            await ledger.call(MergeAccessRecords(AccessRecords(tokens=(token,))), OPERATOR)
            enrollment = EnrollMember(b"s" * 32, encode_public_key(generate_key()), "")
            with contextlib.suppress(AccessDeniedError):
                await ledger.call(CertifyMember(applicant, enrollment), NODE)
            return await ledger.call(GetAccessRecords(), OPERATOR)

    applicant = Peer(Role.APPLICANT, "archive", 9)
    assert [token.is_used for token in asyncio.run(try_enrollment()).tokens] == [False]
