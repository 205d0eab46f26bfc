"""Adds, lists, revokes and refreshes named operators, and reads the change log."""

import os
import tempfile
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bodega.client.enrollment import describe_gateway, fetch_run
from bodega.cluster.access.operator_file import (
    OperatorCredentials,
    OperatorFile,
    build_identity,
)
from bodega.cluster.access.roster_exchange import exchange_roster, pull_roster
from bodega.cluster.backup.authority import read_authority_file
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import check_empty
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import OPERATOR, ClusterPlan
from bodega.cluster.upgrades.releases import require_cluster_version
from bodega.protocol.access import access_messages as messages
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.revocations import find_current_key, is_key_revoked, list_past_key_ids
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.protocol.topology import Topology
from bodega.protocol.versions import CLUSTER_VERSION_5, CLUSTER_VERSION_6
from bodega.runtime.config_file import create_config_file, read_config_file, write_config_file
from bodega.transport import certificates, key_bindings, ledger_keys
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime, split_address


class OperatorReport(msgspec.Struct):
    name: str
    is_read_only: bool
    revoked: bool
    is_metrics_only: bool


async def prepare_access_change(cluster: ClusterDirectory) -> None:
    """Raise unless the ledger serves. It then has all that the roster has."""
    await exchange_roster(cluster, COMMAND_TIMEOUT_SECONDS)


def check_output_path(path: Path) -> None:
    """Call it before a change in the ledger whose result goes to `path`."""
    if os.path.lexists(path):
        raise InputError(f"{path} already exists and was not overwritten; nothing was changed")
    try:
        tempfile.TemporaryFile(dir=path.parent).close()
    except OSError as error:
        raise InputError(
            f"{path.parent} is not a writable directory ({error.strerror}); nothing was changed"
        ) from error


async def add_operator(cluster: ClusterDirectory, name: str, role: Role, output_path: Path) -> None:
    check_output_path(output_path)
    await prepare_access_change(cluster)
    config, key = cluster.read_config(), certificates.generate_key()
    own_tls, public_key = config.operator_tls, certificates.encode_public_key(key)
    is_read_only, is_metrics_only = role != Role.OPERATOR, role == Role.METRICS_OPERATOR
    subject = find_current_key(Peer(role, name), cluster.read_roster().revoked_name_ids)
    binding = None if cluster.is_directory else key_bindings.sign_binding(own_tls, key, subject)
    request = messages.AddOperator(
        name, is_read_only, subject.key_version, public_key, own_tls.certificate, binding, is_metrics_only
    )
    async with cluster.connect_as_operator() as router:
        if is_metrics_only:  # An earlier leader would ignore the field.
            await require_cluster_version(
                router, CLUSTER_VERSION_6, "a metrics operator", COMMAND_TIMEOUT_SECONDS
            )
        certificate = await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
        if cluster.is_directory:
            tls = certificates.issue_identity(config.authority, subject, key=key)
        else:
            tls = build_identity(own_tls, certificate, key)
        plan = replace(config.plan, receipt_key=b"")
        if is_read_only:
            plan = replace(plan, fake_trainer_seed=b"", shared_tag_key=b"")
        create_config_file(
            output_path, OperatorCredentials(plan.config_format_version, tls, plan, config.machines)
        )
        await pull_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)


async def revoke_operator(cluster: ClusterDirectory, name: str, is_unlisted: bool) -> None:
    await prepare_access_change(cluster)
    async with cluster.connect_as_operator() as router:
        await send_change(router, messages.RevokeOperator(name, is_unlisted), COMMAND_TIMEOUT_SECONDS)
        await pull_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)


async def list_operators(cluster: ClusterDirectory) -> list[OperatorReport]:
    await prepare_access_change(cluster)
    roster = cluster.read_roster()
    return [
        OperatorReport(
            record.name,
            record.is_read_only,
            is_key_revoked(record.peer, roster.revoked_name_ids),
            record.is_metrics_only is True,
        )
        for record in roster.access.operators
    ]


async def revoke_member_keys(cluster: ClusterDirectory, name: str) -> None:
    """Revoke every key and token of the member. The roster then yields a key version that nobody has."""
    await prepare_access_change(cluster)
    if (member := cluster.get_member(name)).revoked:
        raise InputError(f"member {name!r} has been revoked; `bodega member add` admits it again")
    if member.is_unnamed:  # Range ids depend on the name in the certificates.
        raise InputError(f"the name of {name!r} is unknown; revoke that member, and add it under its name")
    key = cluster.read_roster().find_current_key(member, Role.MEMBER)
    async with cluster.connect_as_operator() as router:
        unix_time = await router.call_leader(messages.GetLedgerTime(), COMMAND_TIMEOUT_SECONDS)
        request = messages.RevokeMemberKeys(key, list_past_key_ids(key, unix_time))
        await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
        await pull_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)


async def refresh_operator(path: Path, address: str | None, tag_key_fingerprint: str | None = None) -> str:
    """Point the file at the run that is now served, and return its id."""
    file = read_config_file(path, OperatorCredentials)
    tls, manifest = file.tls, file.plan.manifest
    gateways = [describe_gateway(address)] if address else file.plan.topology.list_member_gateways()
    run = await fetch_run(tls, gateways, manifest.tags.public_key, tag_key_fingerprint)
    if run.manifest.run_id != manifest.run_id:
        tls = replace(
            tls, node_name_suffix=certificates.find_node_name_suffix(tls.ca_certificate, run.manifest.run_id)
        )
    plan, machines = replace(file.plan, manifest=run.manifest, topology=run.topology), file.machines
    if certificates.read_peer(tls).role != Role.METRICS_OPERATOR:
        router = Router(create_runtime(replace(tls, run_id=run.manifest.run_id), Role.OPERATOR), run.topology)
        try:
            description = await router.call_leader(messages.DescribeCluster(), COMMAND_TIMEOUT_SECONDS)
        finally:
            await router.close()
        plan = _update_plan(plan, description)
        machines = _select_machines(file, run.manifest.run_id, run.topology, description)
    write_config_file(path, replace(file, tls=tls, plan=plan, machines=machines))
    async with OperatorFile(path).connect_as_operator():  # It renews the certificate if that is due.
        return run.manifest.run_id


async def recover_directory(
    operator: OperatorFile, authority_path: Path, directory: Path
) -> ClusterDirectory:
    """Write cluster.toml and members.toml of the running cluster into the empty or missing `directory`."""
    cluster, config = ClusterDirectory(directory), operator.read_config()
    check_empty(cluster.path)
    file = read_authority_file(authority_path, config.authority.certificate, str(operator.path))
    authority = replace(file.authority, node_name_suffix=config.authority.node_name_suffix)
    if config.plan.manifest.tags.scheme == TagScheme.SHARED_KEY and not config.plan.shared_tag_key:
        raise InputError(
            f"{operator.path} is read-only, so it lacks the shared tag key; use another operator's"
        )
    async with operator.connect_as_operator() as router:
        description = await router.call_leader(messages.DescribeCluster(), COMMAND_TIMEOUT_SECONDS)
        await pull_roster(operator, router, COMMAND_TIMEOUT_SECONDS)
        await router.refresh_topology()
    receipt_key = ledger_keys.open_secret(
        ledger_keys.derive_sealing_key(authority),
        description.sealed_receipt_key,
        ledger_keys.RECEIPT_KEY_PURPOSE,
    )
    plan = replace(
        _update_plan(config.plan, description),
        topology=router.topology,
        receipt_key=receipt_key,
        fake_trainer_seed=file.fake_trainer_seed,
        pinned_cluster_version=max(config.plan.pinned_cluster_version, CLUSTER_VERSION_5),
    )
    cluster.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    cluster.nodes_path.mkdir(mode=0o700)
    cluster.write_roster(operator.read_roster())
    tls = certificates.issue_identity(authority, OPERATOR)
    cluster.write_config(replace(config, plan=plan, authority=authority, operator_tls=tls))
    return cluster


def _select_machines(
    file: OperatorCredentials, run_id: str, topology: Topology, description: messages.ClusterDescription
) -> dict[str, Machine]:
    """Omit a machine that `topology` contradicts, so that a restore derives it from the topology."""
    machines = msgspec.convert(description.machines, list[Machine])
    if not machines or run_id == file.plan.manifest.run_id:
        machines += file.machines.values()
    locations = {(p.node, split_address(p.address)[0], p.role) for p in topology.processes.values()}
    return {m.name: m for m in machines if all((m.name, m.host, role) in locations for role in m.roles)}


def _update_plan(plan: ClusterPlan, description: messages.ClusterDescription) -> ClusterPlan:
    return replace(
        plan,
        model_schema=description.model_schema,
        settings=description.settings,
        run_settings=description.run_settings,
        enabled_features=description.enabled_features,
        requires_run_id=description.requires_run_id,
    )
