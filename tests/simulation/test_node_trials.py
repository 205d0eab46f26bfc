"""A node's trials find each kind of slowdown, whatever its neighbours do and however far they are."""

import asyncio
import contextlib
import itertools

import msgspec
import pytest

from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.health_messages import SLOWDOWN_METRICS, AvoidNode, Resource
from bodega.runtime.tasks import cancel_tasks
from bodega.simulation.deterministic.disk import DiskThrottle
from bodega.simulation.deterministic.slowdowns import SLOWDOWNS
from bodega.transport.blobs import download_blob
from tests.simulation.test_gray_failures import list_defective_nodes
from tests.simulation.test_slow_stores import (
    MEBIBYTE,
    SHAPE_WITHOUT_TRIALS,
    VICTIM,
    get_router,
    get_store_metrics,
    limit_disk,
    limit_link,
    list_named_nodes,
    list_servers,
    run_at_store,
    run_transfers,
    start_trial,
    time_call,
    write_slice,
)
from tests.simulation.test_store_scenarios import check_scenario
from tests.simulation.test_transfer_paths import SHAPE, create_member_at

NEIGHBOUR = "server-6"  # In the zone of VICTIM.
ONE_WAY_SECONDS = {("zone-1", "zone-2"): 0.015, ("zone-1", "zone-3"): 0.0275, ("zone-2", "zone-3"): 0.04}
CAPPED_BYTES_PER_SECOND = 25_000_000  # 200 Mbit/s.


def separate_zones(cluster):
    zones = cluster.router.topology.node_zones
    for link in itertools.permutations(list_servers(cluster), 2):
        cluster.network.link_delay_seconds[link] = ONE_WAY_SECONDS.get(tuple(sorted(map(zones.get, link))), 0)


@contextlib.asynccontextmanager
async def run_in_background(*coroutines):
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        yield
    finally:
        await cancel_tasks(tasks)


async def report_lags(cluster, nodes):
    while True:
        await asyncio.gather(*(start_trial(cluster, node) for node in nodes))
        await asyncio.sleep(1)


async def pause_repeatedly(servers, pause_seconds=0.4, run_seconds=0.1):
    try:
        for is_paused, seconds in itertools.cycle([(True, pause_seconds), (False, run_seconds)]):
            for server in servers:
                server.set_paused(is_paused)
            await asyncio.sleep(seconds)
    finally:
        for server in servers:
            server.set_paused(False)


async def assert_named_steadily(cluster, nodes, seconds):
    for _ in range(seconds):
        assert list_named_nodes(cluster) == list_defective_nodes(cluster) == nodes
        await asyncio.sleep(1)


def test_two_capped_links_in_one_zone_are_named_and_the_third_server_is_not():
    async def scenario(cluster, _):
        separate_zones(cluster)
        for node in list_servers(cluster):
            limit_link(cluster, node, 6 * CAPPED_BYTES_PER_SECOND)
        for node in (NEIGHBOUR, VICTIM):
            limit_link(cluster, node, CAPPED_BYTES_PER_SECOND)
        async with run_in_background(report_lags(cluster, ["server-3", NEIGHBOUR, VICTIM])):
            await cluster.wait_until(lambda: len(list_named_nodes(cluster)) == 2, 15)
            await assert_named_steadily(cluster, [NEIGHBOUR, VICTIM], 8)
        metrics = get_store_metrics(cluster, VICTIM)
        names = [SLOWDOWN_METRICS[resource][0] for resource in (Resource.LINK, Resource.INBOUND_LINK)]
        assert max(metrics.get(name, 0) for name in names) == pytest.approx(CAPPED_BYTES_PER_SECOND, rel=0.3)

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize(
    ("slow_down", "resource"),
    [
        (SLOWDOWNS["cpu"], Resource.CPU),
        (SLOWDOWNS["outgoing_loss"], None),
        (SLOWDOWNS["incoming_loss"], None),
        (lambda cluster, node: pause_repeatedly(cluster.get_node_servers(node)), None),
        (lambda cluster, node: pause_repeatedly([cluster.servers[f"{node}-gateway"]]), Resource.DELAY),
    ],
    ids=["cpu", "outgoing loss", "incoming loss", "pauses", "gateway"],
)
def test_slowdown_is_named_within_15_seconds_and_until_it_ends(slow_down, resource):
    async def scenario(cluster, _):
        separate_zones(cluster)
        async with run_in_background(slow_down(cluster, VICTIM), report_lags(cluster, [NEIGHBOUR, VICTIM])):
            await cluster.wait_until(lambda: list_named_nodes(cluster), 15)
            await assert_named_steadily(cluster, [VICTIM], 20)
            assert resource is None or SLOWDOWN_METRICS[resource][0] in get_store_metrics(cluster, VICTIM)
        await cluster.wait_until(lambda: not list_named_nodes(cluster), 15)

    check_scenario(scenario, SHAPE)


def test_gateway_that_is_paused_repeatedly_starts_the_trial_itself():
    async def scenario(cluster, _):
        async with run_in_background(pause_repeatedly([cluster.servers[f"{VICTIM}-gateway"]])):
            await cluster.wait_until(lambda: list_defective_nodes(cluster) == [VICTIM], 5)

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("fault", ["busy gateway", "hung gateway", "one lossy link"])
def test_node_passes_its_trials_despite(fault):
    async def scenario(cluster, _):
        separate_zones(cluster)
        gateway = cluster.servers[f"{VICTIM}-gateway"]
        gateway.endpoint.loop.frame_seconds = 0.2 if fault == "busy gateway" else 0.0
        gateway.set_paused(fault == "hung gateway")
        if fault == "one lossy link":
            cluster.network.link_packet_loss.update({(VICTIM, NEIGHBOUR): 0.05, (NEIGHBOUR, VICTIM): 0.05})
        async with run_in_background(report_lags(cluster, [VICTIM])):
            for _ in range(15):
                await asyncio.sleep(1)
                assert not get_store_metrics(cluster, VICTIM)["defect_count"]
        assert get_store_metrics(cluster, VICTIM)["trials_total"] >= 4
        gateway.set_paused(False)
        gateway.endpoint.loop.frame_seconds = 0.0

    check_scenario(scenario, SHAPE)


def test_disk_whose_throttle_allows_a_burst_of_one_second_is_named():
    class BurstingThrottle(DiskThrottle):
        credit_bytes = credit_time = 0.0

        def charge_operation(self, byte_count):
            now = asyncio.get_running_loop().time()
            earned_bytes = (now - self.credit_time) * rate
            self.credit_bytes, self.credit_time = min(rate, self.credit_bytes + earned_bytes), now
            self.credit_bytes -= byte_count
            self.bytes_per_second = rate if self.credit_bytes < 0 else 100 * rate
            super().charge_operation(byte_count)

    async def scenario(cluster, _):
        limit_disk(cluster, "server-1", rate)
        await start_trial(cluster, "server-1")
        await cluster.wait_until(lambda: list_defective_nodes(cluster), 3)
        cluster.throttle_disk("server-1", BurstingThrottle())  # The load has left.
        await cluster.wait_until(lambda: list_named_nodes(cluster) == ["server-1"], 10)

    rate = 30 * MEBIBYTE
    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


def test_slowdown_that_comes_and_goes_keeps_one_verdict_and_then_its_name():
    async def slow_down_repeatedly(cluster):
        for rate, seconds in itertools.cycle([(2 * MEBIBYTE, 12), (float("inf"), 20)]):
            limit_link(cluster, "server-1", rate)
            await asyncio.sleep(seconds)

    async def scenario(cluster, _):
        async with run_in_background(slow_down_repeatedly(cluster)):
            await start_trial(cluster, "server-1")
            await cluster.wait_until(lambda: list_named_nodes(cluster), 12)
            while cluster.scheduler.now < 50:
                assert list_defective_nodes(cluster) == ["server-1"]
                await asyncio.sleep(1)
            await assert_named_steadily(cluster, ["server-1"], 30)

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


def test_trials_of_a_slow_node_involve_a_fixed_number_of_servers():
    async def scenario(cluster, _):
        def record_frame(source, destination, frame):
            if any(name in frame[:64] for name in (b"GetCpuSeconds", b"TransferBytes", b"MeasureResource")):
                links.add((source, destination))
            return True

        links, cluster.network.filter_frame = set(), record_frame
        limit_disk(cluster, VICTIM)
        await start_trial(cluster, VICTIM)
        await cluster.wait_until(lambda: list_defective_nodes(cluster), 3)
        assert {source for source, _ in links} == {VICTIM}
        assert (
            3 <= len(links) <= 7
        )  # Its own processes, a neighbour for each screening, and three references.

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=24))


def test_process_takes_a_defect_only_from_its_own_node():
    async def scenario(cluster, _):
        with pytest.raises(AccessDeniedError):
            await run_at_store(
                cluster, "server-2", lambda r: r.call_process("server-1-store", AvoidNode(9.0))
            )

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


K926_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K926: a trial fits between two pauses"
)


@pytest.mark.parametrize(
    ("pause_seconds", "run_seconds"), [(0.15, 0.1), (1.0, 0.3), pytest.param(2.0, 2.0, marks=K926_MARK)]
)
def test_server_with_other_pauses_is_avoided(pause_seconds, run_seconds):
    async def scenario(cluster, _):
        pauses = pause_repeatedly(cluster.get_node_servers(VICTIM), pause_seconds, run_seconds)
        async with run_in_background(pauses):
            await cluster.wait_until(lambda: list_defective_nodes(cluster) == [VICTIM], 15)

    check_scenario(scenario, SHAPE)


def test_link_of_one_megabit_delays_no_transfer_for_three_seconds():
    async def scenario(cluster, _):
        async with run_transfers(cluster) as samples:
            await asyncio.sleep(2)
            limit_link(cluster, VICTIM, 125_000)
            await asyncio.sleep(10)
            limit_link(cluster, VICTIM, float("inf"))
        assert max(seconds for _, seconds in samples) < 3

    check_scenario(scenario, SHAPE)


K927_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K927: the verdict crosses the slow link"
)


@pytest.mark.parametrize(
    ("fault", "seed_count"), [("outage", 1), pytest.param("one megabit", 16, marks=K927_MARK)]
)
def test_download_leaves_its_server_within_three_seconds(fault, seed_count):
    """About half of the seeds show K927, and the first of them ends the test."""

    async def scenario(cluster, _):
        location, data = await write_slice(cluster, "server-1", 4 * MEBIBYTE)
        member = create_member_at(cluster, VICTIM)
        assert await download_blob(member.router, *location) == data
        async with run_transfers(cluster):
            await asyncio.sleep(2)
            if fault == "outage":
                cluster.network.blocked_links |= {(member.name, VICTIM), (VICTIM, member.name)}
            else:
                limit_link(cluster, VICTIM, 125_000)
            durations.append((await time_call(cluster, download_blob(member.router, *location)))[0])
            cluster.clear_faults()

    durations = []
    for seed in range(seed_count):
        check_scenario(scenario, SHAPE, seed)
        assert durations[seed] < 3


@pytest.mark.parametrize(("other_rate", "is_slow"), [(200 * MEBIBYTE, False), (10 * MEBIBYTE, True)])
@pytest.mark.parametrize(
    ("slow_down", "counter_name"), [(limit_disk, "count_disk_bytes"), (limit_link, "count_link_bytes")]
)
def test_resource_that_other_work_fills_is_slow_only_if_the_sum_is(
    slow_down, counter_name, other_rate, is_slow
):
    async def scenario(cluster, _):
        def count_bytes(*_):
            return dict.fromkeys(("tunnel", "device"), round(other_rate * cluster.scheduler.now))

        setattr(get_router(cluster, "server-1").runtime.traffic, counter_name, count_bytes)
        slow_down(cluster, "server-1", 12 * MEBIBYTE)  # The share that remains for the trial.
        await start_trial(cluster, "server-1")
        await asyncio.sleep(5)
        assert list_defective_nodes(cluster) == is_slow * ["server-1"]

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


def test_load_on_all_links_that_ends_before_the_references_measure_causes_no_verdict():
    async def scenario(cluster, _):
        def end_load_at_first_reference(_source, _destination, frame):
            if b"MeasureResource" in frame[:64]:
                cluster.network.bytes_per_second.clear()
            return True

        for node in list_servers(cluster):
            limit_link(cluster, node, 4 * MEBIBYTE)
        cluster.network.filter_frame = end_load_at_first_reference
        await start_trial(cluster, "server-1")
        await asyncio.sleep(5)
        assert not cluster.network.bytes_per_second
        assert list_defective_nodes(cluster) == []

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


def test_load_on_all_links_names_no_server_that_is_still_avoided():
    async def scenario(cluster, _):
        limit_link(cluster, "server-1", 4 * MEBIBYTE)
        await start_trial(cluster, "server-1")
        await cluster.wait_until(lambda: list_defective_nodes(cluster), 5)
        for node in list_servers(cluster):
            limit_link(cluster, node, 4 * MEBIBYTE)
        while list_defective_nodes(cluster):
            assert list_named_nodes(cluster) == []
            await asyncio.sleep(0.5)

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


K980_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K980: only the worst peer is discounted"
)


@pytest.mark.parametrize(
    ("lossy_nodes", "seed_count"),
    [([VICTIM], 1), pytest.param([NEIGHBOUR, VICTIM], 16, marks=K980_MARK)],
    ids=["one", "two"],
)
def test_lossy_neighbours_cause_no_verdict(lossy_nodes, seed_count):
    async def scenario(cluster, _):
        cluster.network.packet_loss.update(dict.fromkeys(lossy_nodes, 0.1))
        await start_trial(cluster, "server-3")
        await asyncio.sleep(3)
        assert "server-3" not in list_defective_nodes(cluster)

    for seed in range(seed_count):
        check_scenario(scenario, SHAPE, seed)


K981_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K981: trials need cluster version 6"
)


@pytest.mark.parametrize(
    ("shape", "seed_count"),
    [(SHAPE, 1), pytest.param(SHAPE_WITHOUT_TRIALS, 8, marks=K981_MARK)],
    ids=["6", "5"],
)
def test_server_with_heavy_packet_loss_is_avoided_at_cluster_version(shape, seed_count):
    async def scenario(cluster, _):
        cluster.network.packet_loss[VICTIM] = 0.2
        async with run_transfers(cluster):
            await cluster.wait_until(lambda: list_defective_nodes(cluster) == [VICTIM], 8)

    for seed in range(seed_count):
        check_scenario(scenario, shape, seed)
