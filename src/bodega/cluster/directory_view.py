"""The directory of a previous run, which may be on a read-only volume."""

import os

from bodega.cluster.access.roster import Roster
from bodega.cluster.directory import ClusterConfig, ClusterDirectory


class DirectoryView(ClusterDirectory):
    """Keeps its changes to cluster.toml and members.toml in memory."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        super().__init__(path)
        self._changed_config: ClusterConfig | None = None
        self._changed_roster = Roster(members=[])

    def _read_stored_config(self) -> ClusterConfig:
        return self._changed_config or super()._read_stored_config()

    def write_config(self, config: ClusterConfig) -> None:
        self._changed_config = config

    def read_roster(self) -> Roster:
        """The file is read each time, because a concurrent command may have revoked a member."""
        return super().read_roster().merge_roster(self._changed_roster)

    def write_roster(self, roster: Roster) -> None:
        self._changed_roster = roster
