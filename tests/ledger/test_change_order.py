"""A request of an operator that arrives late, or twice."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from bodega.cluster.operations import drain
from bodega.ledger.leader.change_order import ChangeOrder
from bodega.node.server import ServerProcess
from bodega.protocol.errors import ConflictError, NotLeaderError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetAggregationState, RaiseClusterVersion
from bodega.protocol.process_messages import SetDrained
from bodega.protocol.run.run_settings import ChangeRunSettings
from bodega.protocol.run.steering_messages import GetSteering, SetPaused
from bodega.transport.ordered_changes import send_change
from tests.ledger.test_ledger import CONFIG, LocalLedger, run_ledger

OPERATOR = Peer(Role.OPERATOR, "operator")


@contextlib.asynccontextmanager
async def connect_to_ledger(directory):
    async def call_leader(request, timeout_seconds=None):
        router.requests.append(request)
        await asyncio.sleep(0)  # Lets concurrent commands interleave.
        return await ledger.service.handle_request(OPERATOR, request)

    router = SimpleNamespace(call_leader=call_leader, requests=[])
    async with run_ledger(directory) as ledger:
        await call_leader(RaiseClusterVersion(5, list(CONFIG.topology.processes.values())))
        yield router


async def read_log_index(router):
    return (await router.call_leader(GetAggregationState())).mark.log_index


def test_repeat_of_a_pause_succeeds_and_does_not_override_a_later_resume(tmp_path):
    async def run_scenario():
        async with connect_to_ledger(tmp_path) as router:
            await send_change(router, SetPaused(True))
            pause = router.requests[-1]
            await send_change(router, SetPaused(False))
            assert (await router.call_leader(pause)).is_paused
            assert not (await router.call_leader(GetSteering())).is_paused

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    ("late_request", "later_request"),
    [
        (SetPaused(True), SetPaused(False)),  # The resume changes nothing.
        (ChangeRunSettings({"lease_seconds": 1}), ChangeRunSettings({"lease_seconds": 90})),
    ],
)
def test_request_that_first_arrives_after_a_later_one_is_refused(tmp_path, late_request, later_request):
    async def run_scenario():
        async with connect_to_ledger(tmp_path) as router:
            late_request.seen_index = await read_log_index(router)
            await send_change(router, later_request)
            with pytest.raises(ConflictError):
                await router.call_leader(late_request)

    asyncio.run(run_scenario())


def test_request_from_before_an_election_is_refused(tmp_path):
    async def run_scenario():
        async with connect_to_ledger(tmp_path) as router:
            with pytest.raises(ConflictError):
                await router.call_leader(SetPaused(True, seen_index=0))

    asyncio.run(run_scenario())


def test_concurrent_commands_all_succeed(tmp_path):
    async def run_scenario():
        changes = {"lease_seconds": 40, "progress_timeout_seconds": 5000, "max_sessions_per_member": 7}
        async with connect_to_ledger(tmp_path) as router:
            await asyncio.gather(
                *(send_change(router, ChangeRunSettings(dict([c]))) for c in changes.items())
            )
            settings = await send_change(router, ChangeRunSettings({}))
        assert {name: getattr(settings, name) for name in changes} == changes

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_drained", [False, True])
@pytest.mark.parametrize("is_delivered_first", [False, True])
def test_delayed_drain_request_does_not_override_a_later_command(is_drained, is_delivered_first):
    """Both commands have read the same `drain_sequence`."""

    async def call_process(name, request):
        if isinstance(request, SetDrained):
            return await ServerProcess._set_drained(server, OPERATOR, request)
        return read_status()

    def read_status():
        return SimpleNamespace(drain_sequence=server._drain_sequence, max_cluster_version=5)

    async def deliver_delayed_request():
        with contextlib.suppress(ConflictError):
            await call_process("a-store", SetDrained(not is_drained, 1))

    async def run_scenario():
        poll = SimpleNamespace(statuses={"a-store": read_status()})
        if is_delivered_first:
            await deliver_delayed_request()
        await drain._set_drained(router, poll, ["a"], is_drained)
        assert server._is_drained == is_drained
        await deliver_delayed_request()

    server = mock.Mock(_drain_sequence=0, _is_drained=not is_drained)
    router = mock.Mock(call_process=call_process)
    router.topology.processes = {"a-store": mock.Mock(node="a")}
    asyncio.run(run_scenario())
    calls = [call.args[1] for call in server.context.router.health.report_defect.mock_calls]
    assert calls == [not is_drained] * is_delivered_first + [is_drained]


def test_change_succeeds_although_the_log_ends_with_an_entry_that_is_no_command(tmp_path, monkeypatch):
    async def run_scenario():
        async with connect_to_ledger(tmp_path) as router:
            monkeypatch.setattr(
                LocalLedger, "next_index", property(lambda ledger: ledger.service.applied_index + 2)
            )
            for is_paused in (True, False):
                assert (await send_change(router, SetPaused(is_paused))).is_paused == is_paused

    asyncio.run(run_scenario())


def test_change_that_waits_for_another_beyond_the_end_of_its_term_is_refused():
    """Its handler would use the next term, whose ChangeOrder does not record the change."""

    async def end_term():
        await asyncio.sleep(0)  # The second change now waits for the lock.
        leadership.confirm_leadership.side_effect = NotLeaderError("deposed")

    async def apply_changes():
        order = ChangeOrder(leadership, SimpleNamespace(applied_index=1), first_index=1)
        return await asyncio.gather(
            order.apply_change(SetPaused(True), end_term),
            order.apply_change(SetPaused(False), second_handler),
            return_exceptions=True,
        )

    leadership, second_handler = mock.AsyncMock(), mock.AsyncMock()
    assert list(map(type, asyncio.run(apply_changes()))) == [type(None), NotLeaderError]
    second_handler.assert_not_called()
