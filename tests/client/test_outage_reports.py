"""A stopping client gives up its task in an outage, so an upload that moves must not look like one."""

import asyncio

import pytest

from bodega.cli import train
from bodega.protocol.errors import RequestRefusedError
from bodega.store import admission
from bodega.transport import uploads
from tests.client.simulated import create_texts, simulate
from tests.simulation.test_store_scenarios import (
    import_servers,  # noqa: F401 - An autouse fixture that `use_small_chunks` needs.
    use_small_chunks,
)
from tests.transport import slow_links


@pytest.mark.parametrize("slowness", ["many chunks", "long frame", "long frame after an offset query"])
@simulate(node_count=1, lease_seconds=300.0)
async def test_stopped_command_finishes_a_slow_upload_that_was_refused_once(harness, monkeypatch, slowness):
    def refuse_upload(*_):
        raise RequestRefusedError("the store is busy", retry_after_seconds=1.0)

    def throttle_link():
        monkeypatch.setattr(slow_links, "_RECORD_BYTES", 16)
        router = client._engine._router
        channel = router.gateways.get_channel(router.gateways.current, True, False)
        slow_links.ReceiveThrottle(channel.transport.remote, 100)

    def send_chunks_slowly(*arguments, send_chunks=uploads.send_chunks):
        throttle_link()
        return send_chunks(*arguments)

    async with harness.create_client(create_texts(10)) as client:
        await (task := await anext(client.iter_tasks(10))).load_model()
        delta = harness.compute_delta(await harness.train_task(task))
        if slowness == "many chunks":
            use_small_chunks(monkeypatch, 8)
        client.stop()
        with monkeypatch.context() as patch:
            patch.setattr(admission.Admission, "admit_blob", refuse_upload)
            submission = asyncio.create_task(task.submit(delta))
            await asyncio.sleep(0.5)
        if slowness == "many chunks":
            harness.cluster.network.conditions.member_delay_seconds = 0.3
        elif slowness == "long frame":
            throttle_link()
        else:  # As in the retry of any large blob.
            monkeypatch.setattr(uploads, "MAX_UNCREDITED_BYTES", 0)
            monkeypatch.setattr(uploads, "send_chunks", send_chunks_slowly)
        start_time = harness.get_time()
        await train._wait_for_training(client, submission)
        assert client.get_statistics().accepted_update_count == 1
        assert harness.get_time() - start_time > 10
