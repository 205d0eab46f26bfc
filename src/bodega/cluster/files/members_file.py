"""members.toml: the cache of the ledger's members and revocations, and the credentials issued from it."""

import contextlib
import os
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path

from bodega.cluster.access.roster import Member, Roster
from bodega.cluster.files.cluster_file import ClusterFile
from bodega.cluster.planning.plan import plan_credentials
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.runtime.config_file import create_config_file, read_config_file, write_config_file
from bodega.transport.certificates import (
    issue_identity,
)

_FILE_NAME = "members.toml"


class MembersFile(ClusterFile):
    def read_roster(self) -> Roster:
        self._check_initialized()
        return read_config_file(self.path / _FILE_NAME, Roster)

    def write_roster(self, roster: Roster) -> None:
        write_config_file(self.path / _FILE_NAME, roster)

    def list_members(self) -> list[Member]:
        return self.read_roster().members

    def update_roster(self, change: Callable[[Roster], Roster]) -> None:
        """Nothing is locked or written if `change` has no effect."""
        if (roster := self.read_roster()) != change(roster):
            with self.lock_files():
                self.write_roster(change(self.read_roster()))

    def merge_roster(self, names: Mapping[int, str], revocation_ids: Collection[int]) -> None:
        self.update_roster(lambda roster: roster.merge_members(names, revocation_ids))

    def add_member(self, name: str, output_path: str | os.PathLike[str]) -> Credentials:
        """Write a new member's credentials. The name of a revoked member may be used again."""
        with self.record_new_members([name]) as (member,):
            return self._write_credentials(member, Path(output_path))

    @contextlib.contextmanager
    def record_new_members(self, names: list[str]) -> Iterator[list[Member]]:
        """Add the members to members.toml, and take them out again if the block raises InputError.

        They are listed first, so that no crash leaves credentials that cannot be revoked.
        """
        with self.lock_files():
            roster = self.read_roster()
            self.write_roster(new_roster := roster.add_members(names))
            try:
                yield new_roster.members[len(roster.members) :]
            except InputError:
                self.write_roster(roster)
                raise

    def renew_member(self, name: str, output_path: str | os.PathLike[str]) -> Credentials:
        """Write credentials with a new certificate for the same member. The old ones stay valid."""
        member = self.get_member(name)
        if member.revoked:
            raise InputError(f"member {name!r} has been revoked; `bodega member add` admits it again")
        return self._write_credentials(member, Path(output_path))

    def get_member(self, name: str) -> Member:
        member = self.read_roster().find_member(name)
        if member is None:
            raise InputError(f"the cluster in {self.path} has no member {name!r}")
        return member

    def issue_member_identity(self, member: Peer) -> TlsIdentity:
        return issue_identity(self.read_config().authority, member)

    def _write_credentials(self, member: Member, output_path: Path) -> Credentials:
        tls = self.issue_member_identity(self.read_roster().find_current_key(member, Role.MEMBER))
        credentials = plan_credentials(self.read_config().plan, member.name, tls)
        create_config_file(output_path, credentials)
        return credentials
