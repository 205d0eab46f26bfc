"""What a replica reports about itself."""

from typing import Literal, TypeAlias

import msgspec

from bodega.raft.messages import Branch

Role: TypeAlias = Literal["leader", "follower", "candidate", "learner", "recovering", "stopped"]


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    role: Role
    term: int = 0
    leader: str | None = None
    voters: tuple[str, ...] = ()
    learners: tuple[str, ...] = ()
    is_membership_committed: bool = False
    branch: Branch = Branch()
    commit_index: int = 0
    applied_index: int = 0
    last_index: int = 0
    has_replayed_log: bool = False  # Until then, its state may be far older than when it last ran.
    is_catching_up: bool = False  # It lacks entries that were committed while it was down.
    lagging_peers: tuple[str, ...] = ()  # Of a leader: they lack entries that it committed 3 s ago.
    # The peers whose poll answers or log a recovering replica still needs.
    waiting_for: tuple[str, ...] = ()
    is_unrepairable: bool = False  # Then `waiting_for` names the damaged voters, which are too many.
    is_rolled_back: bool = False  # Then `waiting_for` names the voters whose marks are ahead of every log.
    may_be_intact: bool = False  # Its data was quarantined after an I/O error, and is reopened if needed.
    error: str | None = None
    # How often this process has found the replica damaged, and the last cause. Repair keeps both.
    damage_count: int = 0
    last_damage: str | None = None

    @property
    def has_opened_log(self) -> bool:
        """Until then the fields have their defaults, which look like an empty log."""
        return self.role not in ("recovering", "stopped") or self.branch.is_recovering
