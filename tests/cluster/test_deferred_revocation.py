"""A revocation during an outage of a cluster on several machines."""

import asyncio
from unittest import mock

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.revocation import revoke_member
from bodega.protocol.errors import OutcomeUnknownError, RequestRefusedError


def test_error_names_the_command_that_revokes_no_later_credentials(create_cluster, tmp_path):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    cluster.add_member("alice", tmp_path / "alice.toml")
    with (
        mock.patch.object(ClusterDirectory, "is_local", return_value=False),
        mock.patch.object(ClusterDirectory, "check_started", side_effect=RequestRefusedError("no leader")),
        pytest.raises(OutcomeUnknownError, match=r"run `bodega member revoke \S+ --resend`"),
    ):
        asyncio.run(revoke_member(cluster, "alice"))
