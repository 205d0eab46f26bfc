"""An operator's directory whose files cannot be written."""

import datetime
from unittest import mock

from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.plan import OPERATOR
from bodega.protocol.errors import InputError
from bodega.transport.certificates import issue_identity, read_expiry_time
from tests.cluster.commands import run_command


def test_expired_certificate_is_renewed_in_memory(start_new_cluster):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    config = cluster.read_config()
    tls = issue_identity(config.authority, OPERATOR, validity=datetime.timedelta(seconds=-10))
    assert read_expiry_time(tls) < datetime.datetime.now(datetime.UTC)
    cluster.write_config(replace(config, operator_tls=tls))
    with mock.patch.object(ClusterDirectory, "write_config", side_effect=InputError("read-only")):
        assert "node replace" not in run_command("status", cluster.path).stdout
        run_command("exclusions", "list", cluster.path)
    assert cluster.read_config().operator_tls == tls
