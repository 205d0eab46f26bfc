"""A stopped node's side of `bodega migrate`: describes its data, and converts it on the operator's request.

The conversion stores the run id and the finalization. It replaces one file at a time, atomically, and may be
repeated.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import xxhash
from msgspec.structs import replace

from bodega.ledger.commands import PublishCommand, decode_command
from bodega.migrations.ledger.finalization import read_finalization, save_finalization
from bodega.migrations.messages import (
    ConvertNodeData,
    DescribeNodeData,
    Finalization,
    FinishMigration,
    LogSummary,
    NodeData,
    SummarizeLog,
)
from bodega.node import layout, run_identity
from bodega.node.control import SavedControlState, load_control_state, save_control_state
from bodega.node.pid_file import prevent_start
from bodega.node.process_config import read_process_config
from bodega.node.stopped_replica import iter_entries, open_database_copy
from bodega.node.topology_changes import DATA_ROLES
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, Topology, parse_shard_group
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.raft.messages import Entry
from bodega.raft.segments import METADATA_NAME, SegmentStore, read_metadata, write_metadata
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import cancel_tasks, run_blocking
from bodega.shard.storage import derive_index_seed, read_index_seed
from bodega.transport.server import Handlers, RpcServer
from bodega.transport.tls import TlsNetwork, bind_to_run

_MAX_SUMMARY_ENTRY_COUNT = 2**19  # Keeps a LogSummary within one frame.


def get_migration_endpoints(topology: Topology) -> dict[str, ProcessInfo]:
    """Return, for each node with a registry or store, the process whose address its migration listens on."""
    return {info.node: info for _, info in sorted(topology.processes.items()) if info.role in DATA_ROLES}


class NodeMigration:
    def __init__(self, node_directory: Path) -> None:
        self._node_directory = node_directory
        self._config = config = read_process_config(node_directory)
        self.endpoint = get_migration_endpoints(config.topology).get(config.name)
        self._data_directories = {
            name: layout.get_data_directory(node_directory, name)
            for name, info in config.topology.processes.items()
            if info.node == config.name and info.role in DATA_ROLES
        }
        self.handlers: Handlers = {
            DescribeNodeData: lambda _, request: run_blocking(self._describe_data, request.run_id),
            SummarizeLog: self._summarize_replica,
            ConvertNodeData: lambda _, request: run_blocking(self._convert_data, request.finalization),
        }

    @contextlib.contextmanager
    def lock_data(self) -> Iterator[None]:
        """Keep the node's registries and stores from starting. Raise InputError if one is running."""
        with contextlib.ExitStack() as locks:
            for name in self._data_directories:
                locks.enter_context(prevent_start(layout.get_pid_path(self._node_directory, name)))
            yield

    async def serve_operator(self, address: str) -> None:
        """Answer `bodega migrate DIR` at `address` until it has converted every node."""
        is_finished = asyncio.Event()

        async def finish_migration(peer: Peer, request: FinishMigration) -> None:
            is_finished.set()

        network = TlsNetwork(bind_to_run(self._config), Role.NODE)
        server = RpcServer(network, {**self.handlers, FinishMigration: finish_migration})
        serving = asyncio.create_task(server.run(self._config.get_listen_address(address)))
        serving.add_done_callback(lambda _: is_finished.set())
        try:
            await is_finished.wait()
            if serving.done():
                serving.result()
        finally:
            await cancel_tasks([serving])

    def _find_replicas(self) -> dict[tuple[str, str], ReplicaDirectory]:
        return {
            (name, group): directory
            for name, path in self._data_directories.items()
            for group, directory in run_identity.get_replica_directories(path, self._config).items()
            if path_exists(directory.log_path / METADATA_NAME)
        }

    def _describe_data(self, run_id: str) -> NodeData:
        config, replicas = self._config, self._find_replicas()
        if config.manifest.run_id != run_id:
            raise InputError(
                f"{self._node_directory} is a node of run {config.manifest.run_id}, not of run {run_id}"
            )
        run_ids = set().union(
            *(run_identity.read_run_ids(p, config) for p in self._data_directories.values())
        )
        matches = set()  # For each log or checkpoint that identifies its run, whether that is this run.
        for (_, group), directory in replicas.items():
            with contextlib.suppress(FileNotFoundError, CorruptionError):
                if stored_run_id := run_identity.read_log_run_id(directory):
                    matches.add(stored_run_id == run_id)
                elif group != LEDGER_GROUP and (seed := read_index_seed(directory.state_path)) is not None:
                    matches.add(seed == derive_index_seed(config.receipt_key, parse_shard_group(group)))
        valid_run_ids = {run_id} if config.requires_run_id else {run_id, ""}
        has_foreign_data = not all(matches) or not run_ids <= valid_run_ids
        versions = [state.cluster_version for state in self._load_control_states().values()]
        return NodeData(
            list(replicas),
            lacks_run_id="" in run_ids,
            has_own_data=any(matches),
            has_foreign_data=has_foreign_data,
            is_finalized=max([config.manifest.initial_cluster_version, *versions]) >= CLUSTER_VERSION_5,
            has_finalization=read_finalization(self._node_directory) is not None,
        )

    def _load_control_states(self) -> dict[Path, SavedControlState]:
        config = self._config
        run_id = config.manifest.run_id if config.requires_run_id else ""
        paths = [layout.get_control_path(self._node_directory, name) for name in self._data_directories]
        return {path: load_control_state(path, config.topology, run_id) for path in paths}

    async def _summarize_replica(self, peer: Peer, request: SummarizeLog) -> LogSummary | None:
        directory = self._find_replicas()[request.process_name, request.group]
        is_ledger = request.group == LEDGER_GROUP
        try:
            summary = await run_blocking(_summarize_log, directory.log_path, is_ledger)
        except CorruptionError:
            return None
        if is_ledger and (model := await _read_saved_initial_version(directory.state_path)):
            summary = replace(summary, initial_version=model)
        return summary if summary.last_index else None

    def _convert_data(self, finalization: Finalization | None) -> None:
        disk, run_id = Disk(), self._config.manifest.run_id
        for directory in self._find_replicas().values():
            with contextlib.suppress(CorruptionError):  # The replica repairs itself from its peers.
                if not run_identity.read_log_run_id(directory):
                    metadata = read_metadata(directory.log_path)
                    metadata = replace(metadata, run_id=run_id, is_adopted=True, is_migrated=True)
                    write_metadata(disk, directory.log_path, metadata)
        for path in self._data_directories.values():
            if run_identity.read_store_run_id(path) == "":
                run_identity.write_store_run_id(disk, path, run_id)
        if finalization:
            for path, state in self._load_control_states().items():  # No earlier release starts after this.
                save_control_state(disk, path, replace(state, pinned_version=finalization.version))
            save_finalization(self._node_directory, finalization)


def _summarize_log(log_path: Path, is_ledger: bool) -> LogSummary:
    store = SegmentStore(Disk(), log_path, RaftSettings())
    log, current_term = store.read_log()
    digests, initial_version = [0], None
    for _, entry in iter_entries(store, log):
        digests.append(_hash_entry(entry))
        if is_ledger and initial_version is None and entry.command is not None:
            command = decode_command(entry.command)
            if isinstance(command, PublishCommand) and command.model.version == 0:
                initial_version = command.model
    base_index = max(log.base.index, log.last_index - _MAX_SUMMARY_ENTRY_COUNT)
    terms = [log.get_term(index) for index in range(base_index, log.last_index + 1)]
    digests = [0, *digests[base_index - log.base.index + 1 :]]
    return LogSummary(current_term, log.membership.voters, base_index, terms, digests, initial_version)


def _hash_entry(entry: Entry) -> int:
    return 0 if entry == Entry(entry.term) else xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(entry))


async def _read_saved_initial_version(state_path: Path) -> ModelVersion | None:
    with contextlib.suppress(CorruptionError), open_database_copy(state_path) as database:
        if (live := await database.load_live_state()) and live.model:
            return database.read_models(range(1))[0]
    return None
