"""The operator's commands on one host, while one node's data disk has failed."""

import asyncio
import errno
import os

from bodega.cluster.access.stored_ledger import is_ledger_complete, read_stored_ledgers
from bodega.cluster.upgrades.initial_version import check_initial_copies


def test_queries_skip_the_unreadable_node(create_cluster, monkeypatch):
    def add_failure(function):
        def call_or_fail(path, *arguments, **options):
            if str(path).startswith(failed_path):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return function(path, *arguments, **options)

        return call_or_fail

    cluster = create_cluster(tag_scheme="shared-key", shard_count=1, registry_process_count=1)
    failed_path = str(cluster.get_node_directory("server-3") / "data")
    with monkeypatch.context() as patch:
        for name in ("stat", "listdir"):
            patch.setattr(os, name, add_failure(getattr(os, name)))
        cluster.check_no_audit()
        check_initial_copies(cluster)
        replicas = asyncio.run(read_stored_ledgers(cluster))
    assert [replica.process_name for replica in replicas] == ["server-1-registry-1", "server-2-registry-1"]
    assert is_ledger_complete(cluster, replicas)
    assert not is_ledger_complete(cluster, replicas[:1])
