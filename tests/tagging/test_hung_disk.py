"""A key service whose disk hangs."""

import asyncio
import threading

import pytest

from bodega.node import self_check
from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Defect
from bodega.protocol.identity import Role
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import cancel_tasks
from bodega.tagging import ristretto255
from tests.tagging.key_cluster import KeyCluster
from tests.transport.loopback import serve_handlers
from tests.waiting import wait_until


@pytest.mark.parametrize("node_count", [1, 2])
def test_queued_call_times_out_unless_the_key_node_is_the_only_one(tmp_path, monkeypatch, node_count):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=node_count)
        service = cluster.create_service()
        context, process = service._context, cluster.topology.processes["key-1"]
        async with (
            serve_handlers(process, service.get_handlers(), Role.KEY_SERVICE) as server,
            cluster.open_router() as router,
        ):
            server.credits = context.credits
            queue = context.credits.bulk_queue
            queue.add_running_item(object(), queue.capacity)  # A handler that waits for the quota file.
            check = self_check.SelfCheck(context, lambda: server)
            task = asyncio.create_task(check.run())
            try:
                await wait_until(lambda: check.metrics.get("is_disk_failing"))
                assert context.router.health.own_report.defects == (Defect.SLOW_DISK,) * (node_count - 1)
                assert context.credits.is_stalled == (node_count > 1)
                if node_count > 1:
                    call = router.call_process("key-1", EvaluateElements(ristretto255.GENERATOR), 3.0)
                    with pytest.raises(OutcomeUnknownError):
                        await asyncio.wait_for(call, 60)
                    assert service.get_metrics()["quota_used_evaluations"] == 0
            finally:
                has_recovered.set()
                await cancel_tasks([task])

    has_recovered = threading.Event()
    monkeypatch.setattr(Disk, "measure_sync_seconds", lambda *_: has_recovered.wait() and 0.0)
    monkeypatch.setattr(self_check, "_DEFAULT_PROBE_PERIOD", 1)
    monkeypatch.setattr(self_check, "_HUNG_SYNC_SECONDS", 1.0)
    asyncio.run(run_scenario())
