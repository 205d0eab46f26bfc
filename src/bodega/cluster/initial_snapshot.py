"""Gives a bootstrapped replica a state that no log entry has produced."""

import contextlib

from bodega.raft.messages import LogBase, Membership
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory

SNAPSHOT_INDEX = 1  # Of the only entry of a bootstrapped log, whose term is 1.


def compact_bootstrap_log(replica: ReplicaDirectory, voters: list[str]) -> None:
    """Make the preloaded state a snapshot. Otherwise an empty replica would replay the log and lack it."""
    with contextlib.closing(replica.open_store(RaftSettings())) as store:
        store.load_log()
        store.write_metadata(store.plan_reset(LogBase(SNAPSHOT_INDEX, 1, Membership(tuple(voters))), 1))
