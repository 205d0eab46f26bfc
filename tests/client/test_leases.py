"""Renewal, the local deadline, expiry and the progress timeout."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from bodega import AccessDeniedError, OutcomeUnknownError
from bodega.client.connection import renewal_process
from bodega.client.connection.lease import LeaseState, renew_lease
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import Lease, RevokeMember, SetTopology
from bodega.protocol.shard_messages import TagState
from bodega.protocol.topology import LEDGER_GROUP
from tests.client.simulated import LEASE_SECONDS, create_texts, simulate
from tests.simulation.test_old_topologies import fetch_topology

TEXTS = create_texts(200)


@simulate()
async def test_training_stops_at_the_local_deadline_and_restarts_in_a_new_session(harness):
    step_times, texts = [], []

    async def train_task():
        async for batch in task.iter_batches(1):
            texts.extend(batch.texts)
            step_times.append(harness.get_time())
            await asyncio.sleep(0.1)

    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(100))
        training = asyncio.create_task(train_task())
        await asyncio.sleep(1)
        harness.disconnect(client)
        deadline = harness.get_time() + LEASE_SECONDS
        await asyncio.sleep(2 * LEASE_SECONDS)
        assert deadline - 1.0 < step_times[-1] < deadline
        assert not training.done()
        assert "cannot renew" in client.get_statistics().outage
        async with harness.create_client(texts[:1]) as rival:  # Otherwise the task would be recovered.
            await harness.train_all(rival)
        harness.reconnect_all()
        await training
        assert step_times[-1] < deadline
        result = await task.submit(harness.compute_delta(["must not enter the model"]))
        assert (result.accepted, result.rejection) == (False, "session_expired")
        await harness.train_all(client)
    statistics = client.get_statistics()
    assert (statistics.session_count, statistics.discarded_record_count) == (2, len(step_times))
    await harness.check_model(TEXTS)


@simulate()
async def test_training_resumes_in_the_same_session_after_an_outage_of_the_whole_cluster(harness):
    async with harness.create_client(TEXTS) as client:
        training = asyncio.create_task(harness.train_all(client, step_seconds=0.5))
        await asyncio.sleep(1)
        for server in harness.cluster.servers.values():
            server.kill()
        await asyncio.sleep(3 * LEASE_SECONDS)
        harness.reconnect_all()
        assert [len(update) for update in await training] == [100, 100]
    assert client.get_statistics().session_count == 1


@pytest.mark.parametrize("fault", ["kill", "pause", "loss"])
@simulate(lease_seconds=1.0)
async def test_one_second_lease_survives(harness, fault):
    async with harness.create_client(TEXTS) as client:
        training = asyncio.create_task(harness.train_all(client, step_seconds=0.3))
        await asyncio.sleep(1)
        leader = harness.cluster.find_leader(LEDGER_GROUP)
        if fault == "kill":
            leader.kill()
        elif fault == "pause":
            leader.set_paused(True)
        else:
            harness.cluster.network.filter_frame = lambda source, destination, frame: (
                b"RenewSession" not in frame or harness.cluster.random.random() < 0.5
            )
        await training
    assert client.get_statistics().session_count == 1


@simulate(progress_timeout_seconds=5.0)
async def test_client_that_never_trains_loses_its_claims_and_a_waiting_one_keeps_its_session(harness):
    async with harness.create_client(TEXTS) as stuck, harness.create_client(TEXTS) as healthy:
        await anext(stuck.iter_tasks(500))
        await asyncio.sleep(2)
        await harness.train_all(healthy, batch_size=50, step_seconds=3.0)
        assert (stuck.get_statistics().session_count, healthy.get_statistics().session_count) == (2, 1)
        assert healthy.get_statistics().trained_record_count == len(TEXTS)
        assert await harness.train_all(stuck) == []


@simulate(progress_timeout_seconds=2.0)
async def test_hung_trainer_does_not_win_its_records_back(harness):
    async with harness.create_client(TEXTS) as client:
        await anext(client.iter_tasks(50))
        await harness.wait_until(lambda: client.get_statistics().session_count == 2)
        await asyncio.sleep(1)
        assert set(await harness.look_up_texts(client, TEXTS)) == {TagState.UNCLAIMED}
        await harness.train_all(client)
    await harness.check_model(TEXTS)


def test_deadline_counts_from_when_the_renewal_was_sent():
    clock = SimpleNamespace(seconds=100.0)
    lease = LeaseState(lambda: clock.seconds)
    lease.start_lease(Lease(1, 0.5), send_time=0.0)

    async def answer_slowly_once(*_, slack_seconds):
        if clock.seconds > 100.0:
            raise SessionExpiredError("expired")
        clock.seconds += 0.25
        return Lease(1, 0.5)

    router = SimpleNamespace(call_leader=answer_slowly_once)
    renewal = renew_lease(router, lease, 0.2, lambda: True, lambda: None)
    assert isinstance(asyncio.run(asyncio.wait_for(renewal, 30)), SessionExpiredError)
    assert lease.age_seconds == 0.25


@pytest.mark.parametrize("request_name", [b"GetModelVersion", b"digest"])
@simulate(progress_timeout_seconds=10.0)
async def test_waiting_for_the_service_counts_as_progress_for_one_timeout(harness, request_name):
    async def train_task():
        task = await anext(client.iter_tasks(100))
        await task.load_model()
        return await task.submit(harness.compute_delta(await harness.train_task(task)))

    async with harness.create_client(TEXTS) as client:
        harness.cluster.network.filter_frame = lambda source, destination, frame: (
            source != client.member.name or request_name not in frame
        )
        training = asyncio.create_task(train_task())
        # If waiting were not progress, the session would end after one progress timeout and one lease.
        await asyncio.sleep(10.0 + 2 * LEASE_SECONDS)
        assert not training.done()
        harness.reconnect_all()
        assert (await training).accepted
    assert client.get_statistics().session_count == 1


@simulate()
async def test_revocation_surfaces_to_the_trainer(harness):
    async with harness.create_client(TEXTS) as client:
        training = asyncio.create_task(harness.train_all(client, step_seconds=1.0))
        await asyncio.sleep(1)
        await harness.cluster.router.call_leader(RevokeMember(client.member.member_number))
        with pytest.raises(AccessDeniedError, match="revoked"):
            await asyncio.wait_for(training, 3)


@simulate()
async def test_unreachable_service_is_logged_and_retried(harness, caplog):
    client = harness.create_client(TEXTS)
    harness.disconnect(client)
    opening = asyncio.create_task(client.open())
    await asyncio.sleep(15)
    assert not opening.done()
    assert "unreachable or busy: cannot open a session" in caplog.text
    harness.reconnect_all()
    await opening
    await harness.train_all(client)
    await client.close()
    await harness.check_model(TEXTS)


@simulate()
async def test_close_is_bounded_while_disconnected(harness):
    async with harness.create_client(TEXTS, close_timeout_seconds=1.0) as client:
        task = await anext(client.iter_tasks(100))
        await task.load_model()
        delta = harness.compute_delta(await harness.train_task(task))
        harness.disconnect(client)
        submission = asyncio.create_task(task.submit(delta))
        await asyncio.sleep(0.1)
        start_time = harness.get_time()
    assert harness.get_time() - start_time < 5.0
    with pytest.raises(OutcomeUnknownError, match="closed before the verdict"):
        await submission


def test_pause_during_the_start_of_the_renewal_process_is_no_timeout(create_cluster, monkeypatch):
    credentials = create_cluster(tag_scheme="shared-key", node_count=1).read_operator_credentials()
    monkeypatch.setattr(
        renewal_process, "time", SimpleNamespace(monotonic=itertools.count(step=125).__next__)
    )
    process = renewal_process.RenewalProcess(
        credentials.tls, lambda: credentials.topology, lambda: credentials.tls.certificate
    )
    try:
        asyncio.run(process.start())
        assert process._process.poll() is None
    finally:
        process.close()


@pytest.mark.parametrize(("stopped_seconds", "clock_rate"), [(0.65 * LEASE_SECONDS, 1.0), (0.0, 0.92)])
@simulate()
async def test_leases_keep_their_length_when_the_local_clock_falls_behind(
    harness, monkeypatch, stopped_seconds, clock_rate
):
    clock = SimpleNamespace(lag_seconds=0.0)

    def create_lease_state(get_time):
        return LeaseState(lambda: clock_rate * get_time() - clock.lag_seconds)

    monkeypatch.setattr("bodega.client.session.LeaseState", create_lease_state)
    async with harness.create_client(TEXTS) as client:
        await anext(client.iter_tasks(50))
        clock.lag_seconds = stopped_seconds
        await asyncio.sleep(10 * LEASE_SECONDS)
        harness.disconnect(client)
        await asyncio.sleep(0.6 * LEASE_SECONDS)
        assert (await harness.fetch_summary()).timed_out_session_count == 0
        harness.reconnect_all()


def test_a_backdated_lease_counts_from_its_real_start():
    clock = SimpleNamespace(seconds=100.0)
    lease = LeaseState(lambda: clock.seconds)
    lease.start_lease(Lease(1, 30.0, ledger_time_ms=0), send_time=100.0)
    clock.seconds += 6
    send_time_ms = lease.bound_ledger_time_ms(clock.seconds)
    lease.confirm_renewal(clock.seconds, send_time_ms, ledger_time_ms=send_time_ms + 20_000)
    assert lease.age_seconds == pytest.approx(20)


@simulate(node_count=1)
async def test_member_in_its_last_task_learns_a_new_topology(harness):
    async with harness.create_client(create_texts(10)) as client:
        await harness.train_task(await anext(client.iter_tasks(10)))
        await asyncio.sleep(30)  # Its last poll for notices ends.
        version = (topology := await fetch_topology(harness.cluster)).version + 1
        await harness.cluster.router.call_leader(SetTopology(replace(topology, version=version)))
        await harness.wait_until(lambda: client._engine._router.topology.version == version, 10)
