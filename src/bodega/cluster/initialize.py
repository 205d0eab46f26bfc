"""Creates a cluster directory."""

import asyncio
import dataclasses
import logging
import os
import secrets
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.models.model_files import write_model_file
from bodega.cluster.access.key_usage import import_usage, inherit_usage
from bodega.cluster.access.renewal import issue_node_identity
from bodega.cluster.access.revocation import write_revocations_to_nodes
from bodega.cluster.access.roster import Roster
from bodega.cluster.access.tag_keys import TagKeyFile, find_tag_key, generate_key_file, read_tag_manifest
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.handover.directories import open_old_run, record_successor, release_on_failure
from bodega.cluster.handover.inheritance import plan_next_policies
from bodega.cluster.handover.old_runs import Handover, RunState
from bodega.cluster.node_settings import collect_node_settings, inherit_node_settings
from bodega.cluster.planning import machines as machine_model
from bodega.cluster.planning.granularity import (
    PASSAGE_SETTINGS,
    Granularity,
    check_passage_run,
    choose_normalization,
)
from bodega.cluster.planning.initial_commands import plan_initial_commands
from bodega.cluster.planning.initial_copies import copy_initial_model
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.next_run import (
    apply_ledger_settings,
    drop_insufficient_quota,
    drop_insufficient_quotas,
    inherit_ledger_limits,
    inherit_norm_limits,
    keep_chat_identities,
    plan_next_topology,
)
from bodega.cluster.planning.plan import (
    OPERATOR,
    ClusterPlan,
    has_gateway,
    plan_gateway_config,
    plan_node_config,
    plan_topology,
)
from bodega.cluster.planning.ports import reserve_port_range
from bodega.cluster.planning.settings import validate_settings
from bodega.cluster.run_records import RecordFile, write_records
from bodega.node import layout
from bodega.node.parameter_record import select_parameters, write_record
from bodega.protocol.config import NodeConfig, remove_retired_settings
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_SHARD_COUNT
from bodega.protocol.model.encodings import (
    SAMPLED,
    choose_encodings,
    get_download_option,
    get_upload_option,
    replace_download_option,
    replace_upload_option,
)
from bodega.protocol.model.model_metadata import mark_buffers
from bodega.protocol.model.outliers import NormLimits
from bodega.protocol.model.slices import MIN_SLICE_BYTES
from bodega.protocol.run.features import DIFFERENCE_DOWNLOADS, LOGGED_VERSIONS, PASSAGES, SAMPLED_UPLOADS
from bodega.protocol.run.manifest import (
    DEFAULT_LEASE_SECONDS,
    DEFAULT_PROGRESS_TIMEOUT_SECONDS,
    EXACT_IDENTITY_VERSION,
    IDENTITY_VERSION,
    Aggregation,
    Normalization,
    RunManifest,
    TagManifest,
    TagScheme,
    WorkUnit,
)
from bodega.protocol.run.run_parameters import compute_run_parameters
from bodega.protocol.run.run_settings import (
    check_member_quota,
    get_initial_settings,
)
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.tensors import count_tensor_bytes
from bodega.protocol.topology import ProcessRole, Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.raft.storage import bootstrap_replica
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import is_directory, list_directory, path_exists
from bodega.tagging.keys import create_tag_manifest
from bodega.transport.certificates import (
    CertificateAuthority,
    create_authority,
    find_node_name_suffix,
    issue_identity,
)
from bodega.transport.ledger_keys import issue_server_identity
from bodega.transport.service import INITIAL_MODEL_FILE_NAME

logger = logging.getLogger(__name__)

MAX_LOCAL_NODE_COUNT = 256

_SYNC_THREAD_COUNT = 16  # Each replica needs nine syncs, and concurrent ones share a journal commit.
_MIN_TIMEOUT_SECONDS = 0.1  # One tick of the ledger, for which a renewal waits.
_MAX_TIMEOUT_SECONDS = 10**12  # The ledger stores milliseconds in 64 bits.


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    node_count: int = 3
    shard_count: int | None = None  # Default: one per registry process.
    registry_process_count: int | None = None  # Per node. Default: 2, or 1 with under 4 cores.
    key_process_count: int | None = None  # Per key node. Default: 1, which uses every core.
    tag_scheme: TagScheme | None = None  # Default: that of the given key or manifest, else ristretto255.
    normalization: Normalization | None = None  # Default: that of the previous run, else lines.
    granularity: Granularity | None = None  # Default: that of the previous run, else record.
    lease_seconds: float | None = None  # Default: 30.
    progress_timeout_seconds: float | None = None  # Default: one hour.
    model_path: Path | None = None  # Default: the fake trainer's model.
    aggregation: Aggregation | None = None  # Default: mean with `model_path`, else sum.
    work_unit: WorkUnit | None = None  # Default: tokens for mean.
    upload_encoding: str | None = None  # Default: sampled for a `mean` model over 1 MiB, else exact.
    download_encoding: str | None = None  # Default: differences in that case.
    settings: dict[str, dict[str, Any]] = dataclasses.field(default_factory=dict)
    machines: list[Machine] | None = None  # Replaces the three counts of nodes and processes.
    tag_key_path: Path | None = None  # Reuse an earlier run's key.
    tag_manifest_path: Path | None = None  # A separate operator holds the key.
    # Keep its members, authority and tag key. Its machines and settings replace the defaults above.
    previous_run_path: Path | None = None
    has_new_tag_key: bool = False  # That of `tag_key_path` or `tag_manifest_path` replaces the previous one.
    trusts_members_file: bool = False  # The previous run's ledger need not be readable.
    ignores_successors: bool = False  # Another run may have replaced the previous one already.
    cluster_version: int = LATEST_CLUSTER_VERSION  # An earlier one is only for tests of upgrades.


def initialize_cluster(directory: str | os.PathLike[str], options: ClusterOptions) -> ClusterDirectory:
    """Fill the empty or missing `directory`. A failure leaves it as it was."""
    cluster = ClusterDirectory(directory)
    check_empty(cluster.path)
    validate_options(options)
    run_id = secrets.token_hex(8)
    if options.previous_run_path is None:
        config, tag_key, model_data = _plan_cluster(run_id, options, None, None)
        write_cluster(cluster, config, tag_key, model_data, Roster(members=[]), lambda: None)
    else:
        _create_next_run(cluster, run_id, options, ClusterDirectory(options.previous_run_path))
    return cluster


def _create_next_run(
    cluster: ClusterDirectory, run_id: str, options: ClusterOptions, previous_run: ClusterDirectory
) -> None:
    def inherit_node_state() -> None:
        node_settings = asyncio.run(collect_node_settings(previous_run))
        drop_insufficient_quotas(_plan_store_config(config, tag_key), node_settings)
        inherit_node_settings(cluster, config.machines.values(), node_settings, options.settings)
        inherit_usage(previous_run, cluster, config.plan)
        write_records(cluster, RecordFile.PREDECESSORS, sorted({state.run_id, *state.predecessor_ids}))

    _check_local_usage(previous_run)
    was_stopped = previous_run.is_stopped_or_lost()
    with open_old_run(previous_run) as old_run:
        handover = Handover(run_id, [old_run])
        (state,) = asyncio.run(handover.read_runs())  # This also fetches the topology, which the plan needs.
        _check_previous_run(state, options)
        previous = previous_run.read_config()
        previous = msgspec.structs.replace(previous, plan=apply_ledger_settings(previous.plan, state.ledger))
        config, tag_key, model_data = _plan_cluster(run_id, options, previous_run, previous)
        with release_on_failure(handover, cluster):
            (state,) = asyncio.run(handover.seal_runs([state.run_id]))
            _check_previous_run(state, options)
            plan = msgspec.structs.replace(config.plan, exclusion_policies=plan_next_policies(state))
            if plan.exclusion_policies and not state.has_all_exclusions:
                logger.warning(
                    "cannot read all exclusions of the previous run, so this run waits until every member "
                    "that may exclude records has run `bodega exclude --complete`"
                )
            config = msgspec.structs.replace(config, plan=keep_chat_identities(plan, previous.plan))
            write_cluster(cluster, config, tag_key, model_data, state.roster, inherit_node_state)
    record_successor(previous_run, state, run_id, was_stopped)


def _check_previous_run(state: RunState, options: ClusterOptions) -> None:
    if (successor_ids := state.seal.successor_ids) and not options.ignores_successors:
        raise InputError(
            f"`bodega restore` or `init --previous-run` has replaced the run in {options.previous_run_path} "
            f"with run {', '.join(sorted(successor_ids))}, whose revocations and exclusions it lacks. Give "
            "the restored directory or that of the next run as --previous-run, or pass --this-run-only if "
            "you no longer use that run"
        )
    if state.ledger is None and state.cache_errors:
        raise InputError(
            f"the ledger of {options.previous_run_path} {state.problem}, and {state.cache_errors[0]}"
        )
    if state.ledger is None and not options.trusts_members_file:
        raise InputError(
            f"the ledger of {options.previous_run_path} {state.problem}, so members.toml may lack "
            "revocations. Repeat this command while that run serves. Or pass --trust-members-file, if the "
            "file was never restored, and no key was revoked or replaced and no exclusion permitted by a "
            "named operator, by `bodega replace-key`, in another copy of the directory or in a later run"
        )


def _plan_cluster(
    run_id: str,
    options: ClusterOptions,
    previous_run: ClusterDirectory | None,
    previous: ClusterConfig | None,
) -> tuple[ClusterConfig, bytes, BufferList]:
    """Also return the tag key and the initial model. `previous` has the settings of its ledger."""
    given_settings = options.settings
    if previous is not None:
        options = _inherit_options(options, previous.plan)
    tags, tag_key = _choose_tag_key(options, previous_run)
    model_data, model_schema, model_metadata, model_norms = load_initial_model(options.model_path)
    if tags.has_passages:
        check_passage_run(model_metadata, options.cluster_version)
        options = dataclasses.replace(options, settings=merge_settings(PASSAGE_SETTINGS, options.settings))
    is_key_shared = tags.scheme == TagScheme.SHARED_KEY
    topology, machines = plan_machines(
        options,
        tags.scheme,
        len(model_data),
        (previous.plan.topology, previous.machines) if previous else None,
    )
    aggregation = Aggregation(
        options.aggregation or (Aggregation.MEAN if options.model_path else Aggregation.SUM)
    )
    if options.work_unit and aggregation != Aggregation.MEAN:
        raise InputError(f"--work-unit has no effect with --aggregation {aggregation}")
    default_unit = WorkUnit.TOKENS if aggregation == Aggregation.MEAN else WorkUnit.RECORDS
    upload_encoding, download_encoding = choose_encodings(
        model_schema, aggregation, options.upload_encoding, options.download_encoding
    )
    manifest = RunManifest(
        run_id,
        len(topology.replicas) - 1,
        tags,
        aggregation,
        options.lease_seconds or DEFAULT_LEASE_SECONDS,
        options.progress_timeout_seconds or DEFAULT_PROGRESS_TIMEOUT_SECONDS,
        model_metadata=model_metadata,
        work_unit=WorkUnit(options.work_unit or default_unit),
        initial_model_digest=hash_blob(model_data),
        initial_model_norm=model_norms.total,
        has_fixed_buffers=aggregation == Aggregation.MEAN,
        initial_cluster_version=options.cluster_version,
        required_features=(PASSAGES,) if tags.has_passages else (),
    )
    if model_norms.total:
        fraction = model_norms.trimmed / model_norms.total
        manifest = msgspec.structs.replace(manifest, trimmed_norm_fraction=fraction)
    manifest = replace_upload_option(manifest, upload_encoding)
    manifest = replace_download_option(manifest, download_encoding)
    # Such a run refuses members of 0.6.0 anyway. The versions of a smaller model are cheap to store.
    has_new_encodings = {SAMPLED_UPLOADS, DIFFERENCE_DOWNLOADS} <= {*manifest.required_features}
    if has_new_encodings and count_tensor_bytes(model_schema) > MIN_SLICE_BYTES:
        features = (*manifest.required_features, LOGGED_VERSIONS)
        manifest = msgspec.structs.replace(manifest, required_features=features)
    plan = ClusterPlan(
        manifest,
        topology,
        mark_buffers(model_schema, model_metadata) if manifest.has_fixed_buffers else model_schema,
        receipt_key=secrets.token_bytes(32),
        fake_trainer_seed=previous.plan.fake_trainer_seed if previous else secrets.token_bytes(32),
        shared_tag_key=tag_key if is_key_shared else b"",
        settings=options.settings,
        requires_run_id=True,
    )
    config = create_cluster_config(plan, machines, tag_key, previous.authority if previous else None)
    store_config = _plan_store_config(config, tag_key)
    check_member_quota(store_config, given_settings.get("store", {}).get("member_quota_bytes", 0))
    if previous is not None:
        drop_insufficient_quota(store_config, plan.settings, layout.CLUSTER_CONFIG_FILE_NAME)
        run_settings = inherit_ledger_limits(store_config, previous.plan, given_settings)
        plan = msgspec.structs.replace(plan, run_settings=run_settings)
        if aggregation == previous.plan.manifest.aggregation == Aggregation.MEAN:
            norm_limits = inherit_norm_limits(previous.plan.norm_limits or NormLimits(), plan, previous.plan)
            plan = msgspec.structs.replace(plan, norm_limits=norm_limits)
        config = msgspec.structs.replace(config, plan=plan)
    return config, tag_key, model_data


def _plan_store_config(config: ClusterConfig, tag_key: bytes) -> NodeConfig:
    machine = next(machine for machine in config.machines.values() if ProcessRole.STORE in machine.roles)
    return plan_node_config(config.plan, machine, config.operator_tls, tag_key)


def _check_local_usage(previous_run: ClusterDirectory) -> None:
    """Raise the errors of `inherit_usage` before the seal. An import without a target only checks."""
    processes = [
        p for p in previous_run.read_topology().processes.values() if p.role == ProcessRole.KEY_SERVICE
    ]
    if all(map(previous_run.is_local, processes)):
        import_usage(sorted({previous_run.get_node_directory(p.node) for p in processes}), [])


def plan_machines(
    options: ClusterOptions,
    tag_scheme: TagScheme,
    model_byte_count: int,
    previous: tuple[Topology, dict[str, Machine]] | None,
) -> tuple[Topology, list[Machine]]:
    """Use `options.machines`, or else those of the `previous` run, or else nodes on this host."""
    is_key_shared = tag_scheme == TagScheme.SHARED_KEY
    if previous is not None and options.machines is None:
        # Members find the new run at the addresses in their credentials. After an upgrade, those are only
        # in the topology: they no longer follow from the machines.
        previous_topology, previous_machines = previous
        topology = plan_next_topology(previous_topology, options.shard_count)
        nodes = {process.node for process in topology.processes.values()}
        if unknown_nodes := sorted(nodes - previous_machines.keys()):
            raise InputError(
                f"the nodes {unknown_nodes} were added from another copy of the directory; pass --machines"
            )
        machines = [machine for name, machine in previous_machines.items() if name in nodes]
    else:
        machines = machine_model.add_default_gateways(
            _plan_local_machines(options, is_key_shared, model_byte_count)
            if options.machines is None
            else options.machines
        )
        topology = plan_topology(machines, options.shard_count)
    if is_key_shared == bool(topology.get_process_names(ProcessRole.KEY_SERVICE)):
        quantifier = "no" if is_key_shared else "a"
        raise InputError(f"tag scheme {tag_scheme} needs {quantifier} machine with the role key-service")
    return topology, machines


def create_cluster_config(
    plan: ClusterPlan,
    machines: list[Machine],
    tag_key: bytes,
    previous_authority: CertificateAuthority | None,
) -> ClusterConfig:
    run_id = plan.manifest.run_id
    if previous_authority is None:
        authority = create_authority(run_id)
    else:  # A node of the previous run that still runs must not join this one's groups.
        suffix = find_node_name_suffix(previous_authority.certificate, run_id)
        authority = msgspec.structs.replace(previous_authority, node_name_suffix=suffix)
    config = ClusterConfig(
        plan.config_format_version,
        plan,
        authority,
        issue_identity(authority, OPERATOR),
        {machine.name: machine for machine in machines},
    )
    validate_settings(plan_node_config(plan, machines[0], config.operator_tls, tag_key))
    return config


def merge_settings(
    settings: dict[str, dict[str, Any]], overrides: dict[str, dict[str, Any]]
) -> dict[str, dict[str, Any]]:
    return {
        section: settings.get(section, {}) | overrides.get(section, {}) for section in settings | overrides
    }


def write_node_directory(
    cluster: ClusterDirectory,
    config: ClusterConfig,
    machine: Machine,
    tag_key: bytes,
    initial_commands: tuple[bytes, ...] = (),
) -> None:
    """Create a node's directory without data. Its replicas will join their groups as learners."""
    directory = cluster.get_node_directory(machine.name)
    cluster.nodes_path.mkdir(mode=0o700, exist_ok=True)
    directory.mkdir(mode=0o700, exist_ok=True)  # A replaced node's mount point remains.
    directory.chmod(0o700)
    # A directory from a backup lacks the file. An aggregator needs it only to publish version 0.
    if ProcessRole.AGGREGATOR in machine.roles and path_exists(cluster.path / INITIAL_MODEL_FILE_NAME):
        machines_by_name = config.machines | {machine.name: machine}
        nodes = [name for name, other in machines_by_name.items() if ProcessRole.AGGREGATOR in other.roles]
        copy_initial_model(
            cluster.path / INITIAL_MODEL_FILE_NAME, config.plan, nodes, machine.name, directory
        )
    tls = issue_node_identity(config, machine.name)
    node_config = plan_node_config(config.plan, machine, tls, tag_key)
    if ProcessRole.REGISTRY in machine.roles:
        machines = tuple(map(msgspec.to_builtins, config.machines.values()))
        node_config = msgspec.structs.replace(
            node_config, initial_commands=initial_commands, machines=machines
        )
    write_config_file(layout.get_config_path(directory), node_config)
    if has_gateway(config.plan.topology, machine.name):
        write_gateway_config(cluster, config, machine)
    Disk().sync_directory(directory.parent)


def write_gateway_config(cluster: ClusterDirectory, config: ClusterConfig, machine: Machine) -> None:
    tls = issue_server_identity(config.authority, Peer(Role.GATEWAY, machine.name))
    path = layout.get_gateway_config_path(cluster.get_node_directory(machine.name))
    write_config_file(path, plan_gateway_config(config.plan, machine, tls))


def check_empty(path: Path) -> None:
    if path_exists(path) and (not is_directory(path) or list_directory(path)):
        raise InputError(f"{path} exists and is not an empty directory; nothing was changed")
    existing_path = next(filter(path_exists, (path, *path.parents)))
    if not (is_directory(existing_path) and os.access(existing_path, os.W_OK | os.X_OK)):
        raise InputError(f"cannot create {path}: {existing_path} is not a writable directory")


def validate_options(options: ClusterOptions) -> None:
    count_limits = {
        "node_count": MAX_LOCAL_NODE_COUNT,
        "shard_count": MAX_SHARD_COUNT,
        "registry_process_count": machine_model.MAX_PROCESS_COUNT,
        "key_process_count": machine_model.MAX_PROCESS_COUNT,
    }
    for name, limit in count_limits.items():
        if (count := getattr(options, name)) is not None and not 1 <= count <= limit:
            raise InputError(f"{name}={count} must be from 1 to {limit}")
    for name in ("lease_seconds", "progress_timeout_seconds"):
        seconds = getattr(options, name)
        if seconds is not None and not _MIN_TIMEOUT_SECONDS <= seconds <= _MAX_TIMEOUT_SECONDS:
            raise InputError(
                f"{name}={seconds} must be from {_MIN_TIMEOUT_SECONDS} to {_MAX_TIMEOUT_SECONDS:,}"
            )
    if options.tag_key_path and options.tag_manifest_path:
        raise InputError("give either a tag key or a tag manifest, not both")


def _inherit_options(options: ClusterOptions, previous: ClusterPlan) -> ClusterOptions:
    """Take each option that is not given from the previous run."""
    manifest = previous.manifest
    run_settings = previous.run_settings or get_initial_settings(manifest)
    values: dict[str, Any] = {
        "lease_seconds": run_settings.lease_seconds,
        "progress_timeout_seconds": run_settings.progress_timeout_seconds,
    }
    if options.machines is None:
        values["shard_count"] = manifest.shard_count
    # The fake trainer's `sum` says nothing about a real model, nor a real model's `mean` about the fake one.
    if (options.model_path is None) == (previous.model_schema.keys() == {FAKE_TENSOR_NAME}):
        values["aggregation"] = manifest.aggregation
    if (options.aggregation or values.get("aggregation")) == manifest.aggregation == Aggregation.MEAN:
        upload_option = get_upload_option(manifest, previous.enabled_features)
        values |= {
            "work_unit": manifest.work_unit,
            # The default samples only the models that allow it.
            "upload_encoding": None if upload_option == SAMPLED else upload_option,
            "download_encoding": get_download_option(manifest, previous.enabled_features),
        }
    values = {name: value for name, value in values.items() if getattr(options, name) is None}
    settings = merge_settings(remove_retired_settings(previous.settings), options.settings)
    return dataclasses.replace(options, settings=settings, **values)


def _choose_tag_key(
    options: ClusterOptions, previous_run: ClusterDirectory | None
) -> tuple[TagManifest, bytes]:
    previous_tags = previous_run.read_config().plan.manifest.tags if previous_run else None
    normalization = choose_normalization(options.granularity, options.normalization, previous_tags)
    if options.tag_manifest_path:
        tags, tag_key = read_tag_manifest(options.tag_manifest_path, normalization), b""
        if tags.scheme == TagScheme.SHARED_KEY:
            raise InputError(f"tag scheme {tags.scheme} has no key service, so it needs the key itself")
    else:
        if options.tag_key_path:
            key = read_config_file(options.tag_key_path, TagKeyFile)
        elif previous_run is not None:
            try:
                key = find_tag_key(previous_run)
            except NotFoundError as error:
                raise InputError(f"{error}; pass --tag-key or --tag-manifest") from error
        else:
            key = generate_key_file(TagScheme(options.tag_scheme or TagScheme.RISTRETTO255))
        tags, tag_key = create_tag_manifest(key.scheme, key.tag_key, normalization), key.tag_key
    if options.tag_scheme not in (None, tags.scheme):
        path = options.tag_manifest_path or options.tag_key_path or options.previous_run_path
        raise InputError(f"{path} is for tag scheme {tags.scheme}, not tag_scheme={options.tag_scheme}")
    if previous_tags is not None:
        _check_tag_key_change(options, previous_tags, tags)
    identity_version = EXACT_IDENTITY_VERSION if normalization == Normalization.EXACT else IDENTITY_VERSION
    return tags.replace_identity_version(identity_version), tag_key


def _check_tag_key_change(options: ClusterOptions, previous_tags: TagManifest, tags: TagManifest) -> None:
    if not options.has_new_tag_key:
        if tags.public_key != previous_tags.public_key:
            raise InputError(
                f"the members of {options.previous_run_path} have pinned another tag key; to replace it, "
                "pass --new-tag-key"
            )
    elif TagScheme.SHARED_KEY in (tags.scheme, previous_tags.scheme):
        raise InputError(
            f"--new-tag-key needs a key service in both runs: with tag scheme {TagScheme.SHARED_KEY}, the "
            "members' credentials hold the key"
        )
    elif tags.public_key == previous_tags.public_key:
        raise InputError(
            "--new-tag-key needs --tag-key or --tag-manifest with a key from `bodega key generate`"
        )


def _plan_local_machines(
    options: ClusterOptions, is_key_shared: bool, model_byte_count: int
) -> list[Machine]:
    machines = machine_model.create_local_machines(
        options.node_count,
        options.registry_process_count or machine_model.choose_registry_process_count(),
        0 if is_key_shared else options.key_process_count or 1,
        machine_model.choose_store_count(model_byte_count, options.node_count),
        machine_model.choose_aggregator_count(model_byte_count),
    )
    first_port = reserve_port_range(sum(machine.count_ports() for machine in machines))
    return machine_model.assign_consecutive_ports(machines, first_port)


def write_cluster(
    cluster: ClusterDirectory,
    config: ClusterConfig,
    tag_key: bytes,
    model_data: BufferList | None,
    roster: Roster,
    write_data: Callable[[], None],
) -> None:
    """`write_data` adds to the bootstrapped node directories. A failure deletes all that was written."""
    did_exist = path_exists(cluster.path)
    nodes_directory = cluster.path / "nodes"
    try:
        cluster.path.mkdir(parents=True, exist_ok=True)
        nodes_directory.mkdir(mode=0o700)  # Fails in the second of two concurrent calls.
    except OSError as error:
        raise InputError(f"cannot create {error.filename}: {error.strerror}") from error
    try:
        cluster.path.chmod(0o700)
        if model_data is not None:
            write_model_file(cluster.path / INITIAL_MODEL_FILE_NAME, model_data, is_private=True)
        initial_commands = plan_initial_commands(config.plan, roster)
        for machine in config.machines.values():
            write_node_directory(cluster, config, machine, tag_key, initial_commands)
        _write_parameter_records(cluster, config.plan)
        _bootstrap_replicas(cluster, config.plan.topology, config.plan.manifest.run_id)
        cluster.write_roster(roster)
        write_data()
        write_config_file(cluster.config_path, config)  # Last: it marks the directory as complete.
        if not did_exist:  # The user may lack the permission to list the parent.
            Disk().sync_directory(cluster.path.parent)
    except BaseException:
        shutil.rmtree(nodes_directory)
        for path in list_directory(cluster.path):
            path.unlink()
        if not did_exist:
            cluster.path.rmdir()
        raise
    if cluster.read_roster().list_revocation_ids():
        write_revocations_to_nodes(cluster)


def _write_parameter_records(cluster: ClusterDirectory, plan: ClusterPlan) -> None:
    parameters = compute_run_parameters(plan)
    write_record(Disk(), cluster.path, parameters)
    for process in plan.topology.processes.values():
        directory = layout.get_data_directory(cluster.get_node_directory(process.node), process.name)
        directory.mkdir(parents=True)
        write_record(Disk(), directory, select_parameters(parameters, process.role))


def _bootstrap_replicas(cluster: ClusterDirectory, topology: Topology, run_id: str) -> None:
    disk = Disk()

    def bootstrap_group(group: str) -> None:
        for name in (voters := topology.replicas[group]):
            node_directory = cluster.get_node_directory(topology.processes[name].node)
            group_directory = layout.get_group_directory(node_directory, name, group)
            group_directory.parent.mkdir(parents=True, exist_ok=True)
            bootstrap_replica(disk, group_directory, voters, run_id)

    def finish_directory(path: Path) -> None:
        path.chmod(0o700)
        disk.sync_directory(path)

    with ThreadPoolExecutor(_SYNC_THREAD_COUNT) as pool:
        list(pool.map(bootstrap_group, topology.replicas))
        list(pool.map(finish_directory, [Path(path) for path, _, _ in os.walk(cluster.path)]))
