"""A revocation during an outage of a cluster on several machines."""

import asyncio
from unittest import mock

import pytest

from bodega.cluster.access.revocation import commit_revocation
from bodega.cluster.access.roster import Roster
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import AccessDeniedError, OutcomeUnknownError, RequestRefusedError


@pytest.mark.parametrize("error", [RequestRefusedError("no leader"), AccessDeniedError("another run serves")])
def test_error_names_the_command_that_revokes_no_later_credentials(create_cluster, tmp_path, error):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    cluster.add_member("alice", tmp_path / "alice.toml")
    with (
        mock.patch.object(ClusterDirectory, "is_local", return_value=False),
        mock.patch.object(ClusterDirectory, "check_started", side_effect=error),
        pytest.raises(OutcomeUnknownError, match=r"run `bodega member revoke \S+ --resend`"),
    ):
        asyncio.run(commit_revocation(cluster, "alice"))


def test_a_backup_of_a_pending_revocation_does_not_revoke_a_later_member():
    backup = Roster(members=[]).add_members(["alice"]).start_revocation("alice")
    roster = backup.finish_revocations().add_members(["alice"])
    names = {member.number: member.name for member in roster.members}
    restored = backup.merge_members(names, roster.list_revocation_ids()).finish_revocations()
    assert [member.revoked for member in restored.members] == [True, False]
