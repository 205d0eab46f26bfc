"""The key service's start-up check, queues and quota."""

import asyncio
import contextlib
import errno
import os
import random
import sys
import threading

import msgspec
import pytest

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import (
    AccessDeniedError,
    CorruptionError,
    FormatVersionError,
    InputError,
    InvariantError,
    QuotaExceededError,
    RequestRefusedError,
    TagKeyMismatchError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_BLINDED_ELEMENTS
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.topology import ControlState
from bodega.runtime.checked_file import write_checked_file
from bodega.runtime.disk import Disk
from bodega.tagging import libsodium, ristretto255
from bodega.tagging.kernel.library import Kernel
from bodega.tagging.quota import QUOTA_FILE_NAME, QUOTA_FORMAT_VERSION, EvaluationQuota, read_usage
from tests.tagging.key_cluster import KeyCluster, create_texts
from tests.transport.loopback import MEMBER
from tests.waiting import wait_until

OTHER_MEMBER = Peer(Role.MEMBER, "archive", 2)
ELEMENT = ristretto255.GENERATOR


@pytest.fixture(autouse=True)
def use_one_core(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {0})


def evaluate_elements(service, member, element_count):
    handler = service.get_handlers()[EvaluateElements]
    return asyncio.ensure_future(handler(member, EvaluateElements(ELEMENT * element_count)))


def test_service_refuses_to_start_with_another_key(tmp_path):
    with pytest.raises(TagKeyMismatchError, match="does not match public_key"):
        KeyCluster(tmp_path).create_service(tag_key=ristretto255.generate_key())


def test_bad_requests_are_refused_and_the_service_continues(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with cluster.run_service() as service, cluster.open_router() as router:
            for elements, message in [
                (ELEMENT + b"x", "33 bytes, not a multiple of 32"),
                (ELEMENT * 200 + bytes(32), "identity"),
                (ELEMENT * (MAX_BLINDED_ELEMENTS + 1), "length <= 524288"),
            ]:
                with pytest.raises(InputError, match=message):
                    await router.call_process("key-1", EvaluateElements(elements), 60)
            products = await router.call_process("key-1", EvaluateElements(ELEMENT * 300), 60)
            assert products == ristretto255.evaluate_elements(cluster.tag_key, ELEMENT) * 300
            assert service.get_metrics()["invalid_requests_total"] == 2

    asyncio.run(run_scenario())


@pytest.mark.parametrize("role", [Role.NODE, Role.OPERATOR])
def test_only_members_get_evaluations(tmp_path, role):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with cluster.run_service(), cluster.open_router(Peer(role, "server-1")) as router:
            with pytest.raises(AccessDeniedError):
                await router.call_process("key-1", EvaluateElements(ELEMENT), 60)

    asyncio.run(run_scenario())


def test_overload_refuses_nothing_bounds_received_bytes_and_serves_a_first_request_first(tmp_path):
    evaluated_counts, is_open = [], threading.Event()

    def record_evaluation(tag_key, elements):
        is_open.wait(60)
        evaluated_counts.append(len(elements) // 32)
        return elements

    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        async with cluster.run_service() as service, contextlib.AsyncExitStack() as stack:
            stack.callback(is_open.set)
            service._evaluators[False], credits = record_evaluation, service._context.credits
            credits.buffer.capacity = 2**21
            newcomer, *routers = [
                await stack.enter_async_context(cluster.open_router(Peer(Role.MEMBER, str(number), number)))
                for number in range(1, 7)
            ]
            request = EvaluateElements(ELEMENT * 8000)
            calls = [router.start_call("key-1", request, 60, slack_seconds=10) for router in routers * 6]
            await wait_until(lambda: credits.bulk_queue.queued_cost > 2**20)
            calls.append(newcomer.start_call("key-1", EvaluateElements(ELEMENT * 1000), 60))
            await wait_until(lambda: service._executor._work_queue.qsize() == 2)  # After its quota write.
            assert credits.bulk_queue.queued_cost + credits.bulk_queue.running_cost < 2**21 + 2**16
            is_open.set()
            await asyncio.gather(*calls)

    asyncio.run(run_scenario())
    assert len(evaluated_counts) == 31
    assert evaluated_counts.index(1000) <= 2


def test_one_process_evaluates_on_every_core(tmp_path, monkeypatch):
    barrier = threading.Barrier(3)

    def wait_for_other_threads(tag_key, elements):
        barrier.wait(60)
        return elements

    async def run_scenario():
        async with KeyCluster(tmp_path).run_service() as service:
            service._evaluators[False] = wait_for_other_threads
            calls = [evaluate_elements(service, MEMBER, count) for count in (1, 2, 3)]
            assert await asyncio.gather(*calls) == [ELEMENT, ELEMENT * 2, ELEMENT * 3]

    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {0, 1, 2})
    asyncio.run(run_scenario())


def test_arithmetic_fault_stops_the_service_and_sends_no_product(tmp_path, monkeypatch):
    multiply_points = Kernel.multiply_points

    def flip_one_bit(*arguments):
        products = multiply_points(*arguments)
        products[2, 5] ^= 1
        return products

    async def run_scenario():
        service = KeyCluster(tmp_path).create_service()
        monkeypatch.setattr(Kernel, "multiply_points", flip_one_bit)
        call = evaluate_elements(service, MEMBER, 20)
        with pytest.raises(InvariantError, match="not on the curve"):
            await service.run()
        with pytest.raises(RequestRefusedError, match="stops"):
            await call

    asyncio.run(run_scenario())


@pytest.mark.parametrize("scheme", [TagScheme.RISTRETTO255, TagScheme.X25519])
def test_operator_can_choose_libsodium(tmp_path, monkeypatch, scheme):
    async def run_scenario():
        cluster, texts = KeyCluster(tmp_path, scheme, process_count=1), create_texts(20)
        expected_keys = cluster.compute_expected_keys(texts)
        async with cluster.run_service(library="libsodium") as service, cluster.open_tagger() as tagger:
            assert await tagger.compute_record_keys(texts) == expected_keys
            monkeypatch.delattr(Kernel, "_run_stage")
            assert len(await evaluate_elements(service, MEMBER, 2)) == 64

    asyncio.run(run_scenario())


def test_missing_libsodium_extra_is_named(tmp_path, monkeypatch):
    libsodium._load_rbcl_library.cache_clear()
    monkeypatch.setitem(sys.modules, "rbcl", None)
    with pytest.raises(InputError, match=r"needs bodega-registry\[libsodium\]"):
        KeyCluster(tmp_path).create_service(library="libsodium")


def test_quota_is_per_member_and_exact_after_a_clean_restart(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with cluster.run_service(max_evaluations_per_member=1000) as service:
            await evaluate_elements(service, MEMBER, 600)
            await evaluate_elements(service, MEMBER, 4)
        async with cluster.run_service(max_evaluations_per_member=1000) as service:
            with pytest.raises(QuotaExceededError, match="'library' has used 604 of its 1000"):
                await evaluate_elements(service, MEMBER, 397)
            await evaluate_elements(service, MEMBER, 396)
            await evaluate_elements(service, OTHER_MEMBER, 397)
            metrics = service.get_metrics()
            assert (metrics["quota_refusals_total"], metrics["quota_members"]) == (1, 2)
            assert metrics["quota_used_evaluations"] == 1397

    asyncio.run(run_scenario())


def test_crash_refunds_nothing_whenever_reservations_are_released(tmp_path):
    """Every moment is a possible crash, so the file must cover each charge that has returned."""
    path, generator, charged_counts = tmp_path / QUOTA_FILE_NAME, random.Random(1), {1: 0, 2: 0}

    def check_file():
        usage = read_usage(path)
        assert all(usage[n].evaluation_count >= count for n, count in charged_counts.items() if count)

    async def charge_repeatedly(quota, member):
        for _ in range(20):
            await quota.charge_member(member, element_count := generator.randrange(1, 40))
            charged_counts[member.member_number] += element_count
            check_file()
            if generator.random() < 0.3:
                await quota.release_reservations(keep_active=generator.random() < 0.5)
                check_file()

    async def run_scenario():
        quota = EvaluationQuota(Disk(), path, 10_000, None)
        await asyncio.gather(*(charge_repeatedly(quota, member) for member in [MEMBER, OTHER_MEMBER] * 2))
        for _ in range(2):
            await quota.release_reservations(keep_active=True)

    asyncio.run(run_scenario())
    assert read_usage(path) == {1: ("library", charged_counts[1]), 2: ("archive", charged_counts[2])}


def test_total_limit_holds_for_new_members_and_counts_a_file_of_version_1(tmp_path):
    async def run_scenario():
        (tmp_path / "key-1").mkdir()
        write_checked_file(Disk(), tmp_path / "key-1" / QUOTA_FILE_NAME, {1: 30, 77: 20}, 1)
        async with KeyCluster(tmp_path).run_service(max_total_evaluations=100) as service:
            await evaluate_elements(service, MEMBER, 45)
            with pytest.raises(QuotaExceededError, match=r"95 of its 100 .* max_total_evaluations"):
                await evaluate_elements(service, OTHER_MEMBER, 6)
            await evaluate_elements(service, OTHER_MEMBER, 5)

    asyncio.run(run_scenario())
    expected = {1: ("library", 75), 2: ("archive", 5), 77: ("", 20)}
    assert read_usage(tmp_path / "key-1" / QUOTA_FILE_NAME) == expected


def test_processes_of_one_node_divide_its_quota(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        processes = cluster.topology.processes
        processes["key-2"] = msgspec.structs.replace(processes["key-2"], node="key-1")
        service = cluster.create_service(max_evaluations_per_member=100)
        with pytest.raises(QuotaExceededError, match="of its 50 evaluations"):
            await evaluate_elements(service, MEMBER, 51)

    asyncio.run(run_scenario())


def test_nothing_is_evaluated_or_charged_while_the_disk_is_full(tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_scenario():
        async with KeyCluster(tmp_path).run_service(max_evaluations_per_member=10) as service:
            with monkeypatch.context() as patch:
                patch.setattr(Disk, "write_at", fail_write)
                with pytest.raises(RequestRefusedError, match="No space left"):
                    await evaluate_elements(service, MEMBER, 10)
            assert service.get_metrics()["evaluations_total"] == 0
            assert len(await evaluate_elements(service, MEMBER, 10)) == 320

    asyncio.run(run_scenario())


def test_unreadable_quota_file_is_refused_and_left_untouched(tmp_path):
    path = tmp_path / QUOTA_FILE_NAME
    write_checked_file(Disk(), path, {1: 5}, QUOTA_FORMAT_VERSION + 1)
    with pytest.raises(FormatVersionError):
        EvaluationQuota(Disk(), path, 10, None)
    truncated_content = path.read_bytes()[:-1]
    path.write_bytes(truncated_content)
    with pytest.raises(CorruptionError, match="delete it to reset"):
        EvaluationQuota(Disk(), path, 10, None)
    assert path.read_bytes() == truncated_content


@pytest.mark.parametrize(
    ("limit", "may_raise", "expected_limit"), [(10, False, 10), (500, False, 100), (500, True, 500)]
)
def test_the_ledger_raises_the_quota_only_if_the_key_node_allows_it(
    tmp_path, limit, may_raise, expected_limit
):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with cluster.run_service(
            max_evaluations_per_member=100, ledger_may_raise_quota=may_raise
        ) as service:
            await evaluate_elements(service, MEMBER, 1)
            control = service._context.control
            control.state = ControlState(cluster.topology, limits={"max_evaluations_per_member": limit})
            control.changed.notify_waiters()
            await evaluate_elements(service, MEMBER, 1)
            remedy = "bodega settings" if limit == expected_limit else "settings.key_service"
            with pytest.raises(QuotaExceededError, match=f"2 of its {expected_limit} evaluations.*{remedy}"):
                await evaluate_elements(service, MEMBER, expected_limit)

    asyncio.run(run_scenario())
