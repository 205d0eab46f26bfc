"""Changes of the lease and the progress timeout through the ledger's log."""

import asyncio
import math

import pytest

from bodega.client.session import Session
from bodega.protocol.errors import InputError, NoProgressError
from bodega.protocol.ledger_messages import GetLedgerSummary, OpenSession, RenewSession
from bodega.protocol.run.features import SUPPORTED_FEATURES
from bodega.protocol.run.run_settings import ChangeRunSettings, RunSettings
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport.member_router import MemberRouter
from tests.simulation.scripting import count_lost_leases, get_replicas, start_load
from tests.simulation.test_config_edits import check_scenario, restart_servers


async def change_settings(cluster, **changes):
    return await cluster.router.call_leader(ChangeRunSettings(changes))


async def list_session_ids(cluster):
    return [session.session_id for session in (await cluster.router.call_leader(GetLedgerSummary())).sessions]


def check_with_member(scenario, **shape):
    async def run_with_member(cluster):
        endpoint = Endpoint(cluster.network, cluster.loop, cluster.create_member())
        router = MemberRouter(Runtime(endpoint, Disk(), cluster.random), cluster.router.topology)
        try:
            await scenario(
                cluster,
                router.call_leader,
                OpenSession(
                    cluster.credentials.manifest.tags.test_tag,
                    0,
                    endpoint.get_certificate(),
                    SUPPORTED_FEATURES,
                ),
            )
        finally:
            await router.close()

    check_scenario(run_with_member, **shape)


def test_a_shorter_lease_applies_only_to_later_sessions():
    async def shorten_lease(cluster, call_ledger, opening):
        earlier = await call_ledger(opening)
        await asyncio.sleep(1)
        await change_settings(cluster, lease_seconds=10)
        await change_settings(cluster, lease_seconds=2)
        assert (await call_ledger(opening)).lease_seconds == 2
        await asyncio.sleep(2.5)
        assert await list_session_ids(cluster) == [earlier.session_id]
        await restart_servers(cluster, get_replicas(cluster, LEDGER_GROUP))
        assert (await call_ledger(RenewSession(earlier.session_id, 1))).lease_seconds == 20
        await asyncio.sleep(19.9)
        assert await list_session_ids(cluster) == [earlier.session_id]
        await asyncio.sleep(1)
        assert await list_session_ids(cluster) == []

    check_with_member(shorten_lease, lease_seconds=20.0)


def test_a_longer_lease_applies_from_the_next_renewal_and_is_never_withdrawn():
    async def lengthen_lease(cluster, call_ledger, opening):
        renewed, _ = await call_ledger(opening), await call_ledger(opening)
        await change_settings(cluster, lease_seconds=12)
        assert (await call_ledger(RenewSession(renewed.session_id, 1))).lease_seconds == 12
        await change_settings(cluster, lease_seconds=1)
        assert (await call_ledger(RenewSession(renewed.session_id, 2))).lease_seconds == 4
        await asyncio.sleep(11)
        assert await list_session_ids(cluster) == [renewed.session_id]

    check_with_member(lengthen_lease)


def test_a_session_has_the_longer_of_its_opening_and_the_current_progress_timeout():
    async def change_timeout(cluster, call_ledger, opening):
        earlier = await call_ledger(opening)
        await change_settings(cluster, progress_timeout_seconds=1)
        later = await call_ledger(opening)
        await asyncio.sleep(2)
        await call_ledger(RenewSession(earlier.session_id, 0))
        with pytest.raises(NoProgressError, match="for 1 s"):
            await call_ledger(RenewSession(later.session_id, 0))
        await change_settings(cluster, progress_timeout_seconds=60)
        await call_ledger(RenewSession(later.session_id, 0))

    check_with_member(change_timeout)


def test_a_client_session_follows_the_progress_timeout():
    async def change_timeout(cluster, call_ledger, opening):
        await change_settings(cluster, progress_timeout_seconds=60)
        async with Session(call_ledger.__self__, opening.test_tag) as session:
            assert session.get_progress_timeout_seconds(cluster.credentials.manifest) == 60
            await change_settings(cluster, progress_timeout_seconds=7200)
            await asyncio.sleep(2)
            assert session.get_progress_timeout_seconds(cluster.credentials.manifest) == 7200

    check_with_member(change_timeout)


def test_changes_under_load_cost_no_lease_and_invalid_ones_change_nothing():
    async def change_repeatedly(cluster):
        start_load(cluster, seconds=15)
        for lease_seconds in (1, 90, 1):
            await asyncio.sleep(4)
            await change_settings(cluster, lease_seconds=lease_seconds)
        assert await count_lost_leases(cluster) == 0
        for value in (0, -1, 3601, math.nan, math.inf):
            with pytest.raises(InputError, match=f"lease_seconds={value} must be from 1 to 3,600"):
                await change_settings(cluster, progress_timeout_seconds=5, lease_seconds=value)
        with pytest.raises(InputError, match="'quota' is unknown"):
            await change_settings(cluster, quota=1)
        assert await change_settings(cluster) == RunSettings(1.0, 3600.0)

    check_scenario(change_repeatedly, lease_seconds=10.0)


@pytest.mark.parametrize("name", ["max_sessions_per_member", "max_open_tags_per_member"])
def test_a_quota_applies_without_a_restart_survives_one_and_is_lifted_by_zero(name):
    async def change_quota(cluster, call_leader, opening):
        session_id = (await call_leader(opening)).session_id
        await call_leader(ClaimTags(0, session_id, bytes(15) + b"a"))
        await change_settings(cluster, **{name: 1})
        await asyncio.sleep(0.5)
        request = opening if "sessions" in name else ClaimTags(0, session_id, bytes(15) + b"b")
        call = asyncio.create_task(call_leader(request))
        await asyncio.sleep(5)
        await restart_servers(cluster, get_replicas(cluster, LEDGER_GROUP))
        await asyncio.sleep(10)
        assert not call.done()
        await change_settings(cluster, **{name: 0})
        await call

    check_with_member(change_quota, lease_seconds=120.0)


def test_a_store_quota_below_the_size_of_an_update_is_refused():
    async def change_quota(cluster):
        with pytest.raises(InputError, match="member_quota_bytes=8 must hold two updates"):
            await change_settings(cluster, member_quota_bytes=8)
        assert (await change_settings(cluster, member_quota_bytes=2**33)).member_quota_bytes == 2**33

    check_scenario(change_quota)
