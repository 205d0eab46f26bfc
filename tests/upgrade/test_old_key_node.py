"""A key node returns to a disk image of release 0.6.0 after the finalization."""

import asyncio
import shutil

import pytest

from bodega.cluster.health.status import poll_cluster
from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import AccessDeniedError
from bodega.transport.router import Router
from bodega.transport.tls import bind_to_run, create_runtime
from tests.cluster.commands import get_status, run_command, wait_until
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster
from tests.upgrade.test_rolling_upgrade import PREVIOUS_PYTHON

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.6.0")


def test_it_refuses_a_member_that_is_revoked_later(tmp_path):
    async def evaluate_elements():
        router = Router(create_runtime(bind_to_run(credentials)), credentials.topology)
        try:
            return await router.call_process(name, EvaluateElements(b""), 30)
        finally:
            await router.close()

    async def count_revocations():
        async with mixed.cluster.connect_as_operator() as router:
            status = (await poll_cluster(router)).statuses.get(name)
        return status and status.metrics["revoked_member_count"]

    with MixedCluster(tmp_path, PREVIOUS_PYTHON, "--registry-processes", 1, "--shards", 1) as mixed:
        directory = mixed.cluster.get_node_directory("key-1")
        image = shutil.copytree(directory, tmp_path / "image")
        for node in mixed.nodes:
            mixed.start_node(node, CURRENT_PYTHON)
        mixed.wait_until_healthy()
        run_command("upgrade", mixed.path, "--finalize")
        credentials = mixed.cluster.add_member("member", tmp_path / "member.toml")
        [name] = [p.name for p in credentials.topology.processes.values() if p.node == "key-1"]
        mixed.kill_node("key-1")
        shutil.rmtree(directory)
        image.rename(directory)
        mixed.start_node("key-1", PREVIOUS_PYTHON)
        wait_until(lambda: asyncio.run(count_revocations()) == 0)
        assert asyncio.run(evaluate_elements()) == b""
        run_command("member", "revoke", mixed.path, "member")
        wait_until(lambda: asyncio.run(count_revocations()))
        with pytest.raises(AccessDeniedError, match="revoked"):
            asyncio.run(evaluate_elements())
        wait_until(lambda: "lacks cluster version 6" in str(get_status(mixed.cluster).problems))
