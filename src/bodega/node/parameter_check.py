"""Keeps a process from using run parameters that differ from those of its data or of its peers.

A process with a record needs nothing else. One without a record, whose disk is empty or is from release 0.4.0
or earlier, asks the hosts of the ledger. It *accepts* its file's values, and starts its service, if a host
runs with them. It *records* them, and also accepts them, if a host has recorded them or all hosts agree. A
majority is not enough, because the data of a single host may be the only evidence of an edit.

Hosts that agree but cannot verify their replay also need a comparison with cluster.toml, whose values
`bodega status` sends to another machine.
"""

import asyncio
import contextlib
import logging
import pkgutil
from typing import Any

from bodega.node import layout
from bodega.node.parameter_record import (
    CLUSTER_COPY_FILE_NAME,
    RECORD_FILE_NAME,
    check_other_files,
    read_record,
    select_parameters,
    write_record,
)
from bodega.node.run_identity import claim_store_directory
from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.run.run_parameters import (
    CompareClusterFile,
    GetRunParameters,
    ParameterReport,
    ShardPosition,
    check_run_parameters,
    compute_run_parameters,
    create_mismatch_error,
    describe_differences,
)
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from bodega.protocol.versions import CLUSTER_VERSION_4
from bodega.transport.server import Handler
from bodega.transport.service import Service, ServiceContext

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 2.0
_STARTING_POLL_SECONDS = 0.2
_RUNNING_POLL_SECONDS = 2.0
_MAX_REPORTED_POSITION_COUNT = 4096


class ParameterCheck:
    """The constructor and both checks raise ConfigMismatchError."""

    def __init__(self, context: ServiceContext, role: ProcessRole) -> None:
        self._accepted = context.parameters_accepted
        self._context = context
        self._role = role
        is_gateway = role == ProcessRole.GATEWAY
        get_path = layout.get_gateway_config_path if is_gateway else layout.get_config_path
        self._path = get_path(context.node_directory)
        self._parameters = select_parameters(compute_run_parameters(context.config), role)
        self._has_started_service = self._has_logged_wait = False
        self._matches_cluster_file = self._is_operator_confirmed = self._is_replay_verified = False
        self._shard_positions: list[ShardPosition] = []
        record = read_record(context.data_directory)
        has_run_data = role in (ProcessRole.REGISTRY, ProcessRole.STORE)
        if record and not has_run_data and record.manifest.run_id != self._parameters.manifest.run_id:
            record = None  # Such a process may keep its directory for the next run.
        self._is_recorded = record is not None
        if record is not None:
            record_path = context.data_directory / RECORD_FILE_NAME
            check_run_parameters(self._path, self._parameters, record, str(record_path))
            self._accept_parameters()
        elif not is_gateway:  # A gateway never reads a file with the node's secrets.
            self._matches_cluster_file = check_other_files(context.node_directory, self._parameters)
            copy = read_record(context.data_directory, CLUSTER_COPY_FILE_NAME)
            self._is_operator_confirmed = copy == self._parameters

    async def check_before_start(self) -> None:
        if not self._is_recorded:
            await self._compare_with_peers(has_checked_data=False)
        if not self._is_recorded and self._role == ProcessRole.REGISTRY:
            self._shard_positions = await _import_check("stored_evidence:load_shard_positions")(self._context)
            self._is_replay_verified = await _import_check("stored_evidence:check_stored_state")(
                self._context, self._shard_positions or await self._fetch_shard_positions()
            )
        if not self._is_recorded and self._role == ProcessRole.AGGREGATOR:
            _import_check("model_evidence:check_initial_schema")(self._context)

    async def check_until_recorded(self) -> None:
        while not self._is_recorded:
            await self._compare_with_peers(has_checked_data=True)
            await asyncio.sleep(_RUNNING_POLL_SECONDS if self._accepted.is_set() else _STARTING_POLL_SECONDS)

    async def get_report(self, peer: Peer, request: GetRunParameters) -> ParameterReport:
        return self._create_report()

    async def compare_cluster_file(self, peer: Peer, request: CompareClusterFile) -> str:
        differences = describe_differences(
            self._parameters, request.parameters, layout.CLUSTER_CONFIG_FILE_NAME
        )
        if not differences:
            await self._save_confirmation()
        return differences

    async def _save_confirmation(self) -> None:
        if not self._is_operator_confirmed:
            self._is_operator_confirmed = True
            await self._save_parameters(CLUSTER_COPY_FILE_NAME)

    async def run_service(self, service: Service) -> None:
        """A registry waits only before it opens a state machine. A gateway forwards without parameters."""
        if self._role in (ProcessRole.STORE, ProcessRole.AGGREGATOR):
            await self._accepted.wait()
        self._has_started_service = True
        await service.run()

    def guard_handler(self, handler: Handler) -> Handler:
        """Return a handler that refuses its requests until the parameters are accepted."""

        async def call_handler(peer: Peer, request: Any) -> Any:
            if not (self._accepted.is_set() and self._has_started_service):
                raise RequestRefusedError(
                    f"{self._context.process_name} is comparing its configuration with its peers",
                    retry_after_seconds=_STARTING_POLL_SECONDS,
                )
            return await handler(peer, request)

        # A key service checks its key against the manifest, and works while the registries are down.
        return handler if self._is_recorded or self._role == ProcessRole.KEY_SERVICE else call_handler

    def _accept_parameters(self) -> None:
        context = self._context
        if self._role == ProcessRole.STORE and not self._accepted.is_set():
            claim_store_directory(context.runtime.disk, context.data_directory, context.config)
        self._accepted.set()

    def _create_report(self) -> ParameterReport:
        is_verified = self._matches_cluster_file or self._is_operator_confirmed or self._is_replay_verified
        positions = [] if self._is_recorded else self._shard_positions[:_MAX_REPORTED_POSITION_COUNT]
        return ParameterReport(
            self._parameters, self._is_recorded, self._accepted.is_set(), is_verified, positions
        )

    async def _fetch_shard_positions(self) -> list[ShardPosition]:
        """If no host of the ledger has a shard, each waits for a majority of the first shard's hosts."""
        context, topology = self._context, self._context.router.topology
        ledger_hosts = set(topology.get_group_hosts(LEDGER_GROUP))
        shard_hosts = [
            topology.get_group_hosts(group) for group in topology.replicas if group != LEDGER_GROUP
        ]
        if (
            context.process_name not in ledger_hosts
            or not all(map(ledger_hosts.isdisjoint, shard_hosts))
            or context.config.manifest.initial_cluster_version > CLUSTER_VERSION_4
        ):
            return []
        while 2 * len(answers := await self._fetch_reports(list(shard_hosts[0]))) <= len(shard_hosts[0]):
            if any(report.is_recorded for report in answers.values()):
                break
            await asyncio.sleep(_STARTING_POLL_SECONDS)
        return [position for report in answers.values() for position in report.shard_positions]

    async def _compare_with_peers(self, has_checked_data: bool) -> None:
        own_name = self._context.process_name
        hosts = self._context.router.topology.get_group_hosts(LEDGER_GROUP)
        reports = await self._fetch_reports([name for name in hosts if name != own_name])
        if own_name in hosts:
            reports[own_name] = self._create_report()
        differences = {
            name: text
            for name, report in reports.items()
            if (text := describe_differences(self._parameters, report.parameters, name))
        }
        agreeing = [report for name, report in reports.items() if name not in differences]
        is_confirmed = any(report.is_recorded for report in agreeing)
        for name, text in differences.items():
            is_outvoted = reports[name].is_accepted or 2 * len(differences) >= len(hosts)
            if reports[name].is_recorded or (
                is_outvoted and not is_confirmed and not self._accepted.is_set()
            ):
                hint = "" if reports[name].is_recorded else f" (the edit may be on the node of {name})"
                raise create_mismatch_error(self._path, text + hint)
        is_unanimous = len(agreeing) == len(hosts)
        is_verified = any(report.is_verified for report in agreeing)
        if is_confirmed or (has_checked_data and is_unanimous and is_verified):
            await self._record_parameters()
        elif has_checked_data:
            if self._role == ProcessRole.REGISTRY and any(r.is_accepted and r.is_verified for r in agreeing):
                await self._save_confirmation()  # That host may be down at the next start.
            if any(report.is_accepted for report in agreeing):
                self._accept_parameters()
            elif is_unanimous:
                self._log_wait()

    def _log_wait(self) -> None:
        if self._role == ProcessRole.REGISTRY and not (self._accepted.is_set() or self._has_logged_wait):
            self._has_logged_wait = True
            logger.warning(
                "waiting until `bodega status DIR` has compared %s with cluster.toml, because the data has "
                "no record of the run parameters; if no file was edited, `bodega node confirm-config` and a "
                "restart also end the wait",
                self._path,
            )

    async def _fetch_reports(self, names: list[str]) -> dict[str, ParameterReport]:
        """Return the answers, up to the first with a record."""
        answers: dict[str, ParameterReport] = {}

        async def fetch_report(name: str) -> None:
            with contextlib.suppress(BodegaError):
                report = await self._context.router.call_process(name, GetRunParameters(), _TIMEOUT_SECONDS)
                answers[name] = report
                for call in calls if report.is_recorded else ():
                    call.cancel()

        async with asyncio.TaskGroup() as tasks:
            calls = [tasks.create_task(fetch_report(name)) for name in names]
        return answers

    async def _record_parameters(self) -> None:
        self._is_recorded = True
        self._accept_parameters()
        await self._save_parameters(RECORD_FILE_NAME)

    async def _save_parameters(self, file_name: str) -> None:
        context = self._context
        try:
            await asyncio.to_thread(
                write_record, context.runtime.disk, context.data_directory, self._parameters, file_name
            )
        except OSError as error:  # The next start asks the peers again.
            logger.warning("cannot save the run parameters: %s", error)


def _import_check(name: str) -> Any:
    """Import on demand, so that no process loads the ledger, the index or NumPy only for these checks."""
    return pkgutil.resolve_name(f"bodega.migrations.node.{name}")
