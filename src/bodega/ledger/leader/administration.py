"""Changes the cluster's settings, topology, version and members, and serves them to its processes."""

import asyncio
from typing import Any

from bodega.ledger import commands
from bodega.ledger.leader.term import LeaderTerm
from bodega.protocol import ledger_messages as messages
from bodega.protocol.access.member_messages import MAX_NAMES_PER_MESSAGE, ListMemberNames, RecordMemberNames
from bodega.protocol.errors import (
    ConflictError,
)
from bodega.protocol.identity import Peer
from bodega.protocol.run.backup_messages import ChangeBackupRecord
from bodega.protocol.run.run_settings import (
    ChangeRunSettings,
    check_member_quota,
    validate_changes,
)
from bodega.protocol.topology import ControlState


class AdministrationServer:
    def __init__(self, term: LeaderTerm) -> None:
        self._term = term
        self._live = term.live
        self._topology_lock = asyncio.Lock()  # No topology is proposed while a finalization checks it.

    async def read_events(self, peer: Peer, request: messages.ReadEvents) -> messages.FeedReply:
        self._term.check_topology_version(request.topology_version)
        return await self._term.feed.read_events(request)

    async def watch_control_state(
        self, peer: Peer, request: messages.WatchControlState
    ) -> ControlState | None:
        def has_changed() -> bool:
            control = self._live.get_control_state()
            return control is not None and control.digest != request.known_digest

        if not request.wait_seconds:
            await self._term.leadership.confirm_leadership()
        await self._term.wait_until(self._term.control_signal, has_changed, request.wait_seconds)
        return self._live.get_control_state() if has_changed() else None

    async def change_settings(self, peer: Peer, request: ChangeRunSettings) -> Any:
        validate_changes(self._term.state.settings, request.changes)
        check_member_quota(self._term.context.config, request.changes.get("member_quota_bytes", 0))
        if request.changes:
            return await self._term.commit_command(commands.SettingsCommand(request.changes))
        await self._term.leadership.confirm_leadership()
        return self._term.state.settings

    async def set_topology(self, peer: Peer, request: messages.SetTopology) -> None:
        async with self._topology_lock:
            await self._term.commit_command(commands.TopologyCommand(request.topology))

    async def raise_cluster_version(self, peer: Peer, request: messages.RaiseClusterVersion) -> None:
        async with self._topology_lock:
            await self._term.leadership.confirm_leadership()  # Every proposed topology has then been applied.
            is_active = self._live.cluster_version >= request.version
            has_new_norms = request.model_norms not in (None, self._live.model_norms)
            if is_active and request.optional_buffer_names is None and not has_new_norms:
                return
            processes = self._live.get_topology(self._term.context.config.topology).processes.values()
            names = [process.name for process in processes if process not in request.pinned_processes]
            if names and not is_active:
                raise ConflictError(f"{', '.join(names)} joined during the finalization; repeat the command")
            command = commands.ClusterVersionCommand(
                request.version, request.optional_buffer_names, self._term.state.settings, request.model_norms
            )
            await self._term.ungated_leadership.propose_command(commands.encode_command(command))

    async def enable_feature(self, peer: Peer, request: messages.EnableFeature) -> None:
        await self._term.features.enable_feature(request.name)

    async def handle_exclusion_request(self, peer: Peer, request: object) -> Any:
        return await self._term.exclusions.handle_request(peer, request)

    async def change_backup_record(self, peer: Peer, request: ChangeBackupRecord) -> Any:
        return await self._term.commit_command(commands.BackupRecordCommand(request.change))

    async def record_member_names(self, peer: Peer, request: RecordMemberNames) -> None:
        await self._term.commit_command(commands.MemberNamesCommand(request.names))

    async def list_member_names(self, peer: Peer, request: ListMemberNames) -> dict[int, str]:
        await self._term.leadership.confirm_leadership()
        numbers = sorted(number for number in self._live.member_names if number > request.after_member_number)
        return {number: self._live.member_names[number] for number in numbers[:MAX_NAMES_PER_MESSAGE]}

    async def revoke_member(self, peer: Peer, request: messages.RevokeMember) -> None:
        await self._term.commit_command(commands.RevokeCommand(request.member_number))
        await self._term.leadership.confirm_leadership()  # See revocation_gate.py.
