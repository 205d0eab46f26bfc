"""Reads the members, operators and revocations from a stopped replica of the ledger."""

import logging
import sqlite3

from bodega.cluster.access.roster import Roster
from bodega.ledger import commands
from bodega.node.stopped_replica import iter_entries, open_database_copy
from bodega.protocol.access_messages import AccessRecords
from bodega.protocol.errors import BodegaError
from bodega.raft.segments import SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk

logger = logging.getLogger(__name__)


async def read_stored_roster(directory: ReplicaDirectory) -> Roster:
    """Merge the checkpoint and the log, up to the first read error.

    Uncommitted entries count too, because another replica may have committed them.
    """
    names: dict[int, str] = {}
    revocation_ids: list[int] = []
    access = AccessRecords()
    try:
        with open_database_copy(directory.state_path) as database:
            if live := await database.load_live_state():
                names, access = live.member_names, live.access_records
                revocation_ids += live.control.revoked_members if live.control else []
        store = SegmentStore(Disk(), directory.log_path, RaftSettings())
        for _, entry in iter_entries(store, store.read_log()[0]):
            command = None if entry.command is None else commands.decode_command(entry.command)
            if isinstance(command, commands.LoggedCommand):
                command = commands.decode_command(command.command)
            match command:
                case commands.MemberNamesCommand():
                    names |= command.names
                case commands.AccessRecordsCommand():
                    access = access.merge_records(command.records)
                case commands.RevokeCommand():
                    revocation_ids.append(command.member_number)
    except (OSError, BodegaError, sqlite3.Error) as error:
        logger.warning("cannot read all members and operators from %s: %s", directory.path, error)
    return Roster(members=[], access=access).merge_members(names, revocation_ids)
