"""The dashboard in a real browser."""

import asyncio
import contextlib
import re
import shutil
import signal
import socket
from unittest import mock

import numpy as np
import pytest

from bodega.client.session import Session
from bodega.cluster.access.members import MemberReport, MemberState
from bodega.cluster.access.roster import Member, Roster
from bodega.cluster.curves import RunCurves, build_run_curves, list_training_points
from bodega.cluster.dashboard import server, takeovers
from bodega.cluster.launcher import stop_cluster
from bodega.ledger.curves import MAX_POINT_COUNT
from bodega.node.supervisor import terminate_pids
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import OpenSession
from bodega.protocol.records.takeover_messages import TakeoverCounts
from bodega.protocol.run.curves import CurveHistory, CurvePoint
from bodega.protocol.run.manifest import WorkUnit
from bodega.protocol.shard_messages import ClaimTags
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime, split_address
from tests.cluster.browser import open_page
from tests.cluster.commands import train_texts
from tests.cluster.dashboard_process import run_dashboard
from tests.cluster.test_monitoring import fetch_url
from tests.ledger.mean_ledger import Ledger
from tests.ledger.test_curves import advance_time

MARKUP_NAME = "<img src=x onerror=alert(1)> & sons"
TEXTS = [f"record {number}" for number in range(1234)]


@contextlib.contextmanager
def make_aggregator_unreachable(cluster):
    """Without its directory the node counts as another machine, and its port then never answers."""
    process = cluster.read_topology().processes["aggregator"]
    terminate_pids([cluster.get_local_process(process).read_pid()])
    shutil.rmtree(cluster.get_node_directory(process.node))
    with socket.create_server(split_address(process.address)):
        yield


async def serve_page(cluster, tmp_path, check_page):
    urls = asyncio.Queue()
    async with asyncio.TaskGroup() as tasks:
        serving = tasks.create_task(server.serve_dashboard(cluster, 0, urls.put_nowait))
        async with open_page(await urls.get(), tmp_path / "browser") as page:
            await check_page(page)
        serving.cancel()


def create_router(credentials):
    return MemberRouter(create_runtime(credentials.tls), credentials.topology)


async def claim_and_vanish(credentials, tag_count):
    """Claim the first `tag_count` of a fixed list of tags, and never renew."""
    router = create_router(credentials)
    lease = await router.call_leader(
        OpenSession(credentials.manifest.tags.test_tag, certificate=credentials.tls.certificate)
    )
    await router.call_leader(ClaimTags(0, lease.session_id, np.arange(2 * tag_count, dtype="<u8").tobytes()))
    await router.close()


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_dashboard_tells_the_truth_about_4000_members_and_about_its_own_data(start_new_cluster, tmp_path):
    cluster = start_new_cluster(tag_scheme="shared-key", node_count=1, shard_count=1, lease_seconds=2.0)
    cluster.add_member(MARKUP_NAME, tmp_path / "a.toml")
    train_texts(cluster, "a", TEXTS, tmp_path / "a.toml", records_per_update=2000)
    crashed, successor = (
        cluster.add_member(name, tmp_path / name) for name in ("crashed\u202e", "successor")
    )
    members = [Member(1, "Bibliothèque\u00a0de \u0645\u06cc\u200c\u062e Łódź"), *cluster.list_members()]
    cluster.write_roster(Roster(members=[*members, *(Member(n, f"library {n}") for n in range(2, 3998))]))

    async def search_members(page, query):
        await page.evaluate(
            f"Object.assign(document.querySelector('#member-search'), {{value: {query!r}}})"
            ".dispatchEvent(new Event('input'))"
        )
        return await page.read_text("#members")

    async def check_page(dashboard, url):
        await claim_and_vanish(crashed, 40)
        async with open_page(url, tmp_path / "browser") as page:
            await page.wait_for_text("#progress-text", "1,234 records done, of about 1,234")
            assert await page.read_text("#member-range") == "1 to 100 of 4,000"
            assert "library 3997\tnever trained" in await search_members(page, "y 3997")
            for query in (
                "bibliotheque de",
                "lodz",
                "BIBLIOTHE\u0300QUE\u00a0de",
                "\u0645\u06cc\u200c\u062e",
                "\u06cc\u062e",
            ):
                assert "Bibliothèque<U+00A0>de" in await search_members(page, query)
            assert f"{MARKUP_NAME}\tdisconnected\t1,234\t" in await search_members(page, "sons")
            assert await page.evaluate("document.images.length") == 0
            await page.evaluate("getSelection().selectAllChildren(document.querySelector('#members td'))")

            await page.wait_for_text("#lost-leases", r"crashed<U\+202E>\t.*\tabout 0 of 40")
            await page.wait_for_text(
                "#figures", r"ago\s+State\s+finished\s+Live members\s+0\s+Leases lost\s+[1-9]"
            )
            async with Session(
                router := create_router(successor), successor.manifest.tags.test_tag
            ) as session:
                await session.claim(0, np.arange(20, dtype="<u8").reshape(-1, 2))
                await page.wait_for_text("#lost-leases", "about 10 of 40")
            await router.close()
            await claim_and_vanish(crashed, 7)
            await page.wait_for_text("#lost-leases", r"about 0 of 7\s+crashed.*about 0 of 40")
            assert await page.evaluate("getSelection().toString()") == MARKUP_NAME

            members_path = (cluster.path / "members.toml").rename(tmp_path / "members.toml")
            await page.wait_for_text("#stale-notice", "This data is from .*cannot read .*members.toml")
            members_path.rename(cluster.path / "members.toml")
            await page.wait_for_text("#health", "healthy")

            with make_aggregator_unreachable(cluster):
                await page.wait_for_text("#problems", "Unreachable on aggregator")
                assert "aggregator\t0 of 1" in await page.read_text("#nodes")
                assert "1,234 records done" in await page.read_text("#progress-text")

            dashboard.send_signal(signal.SIGSTOP)
            await asyncio.to_thread(stop_cluster, cluster)
            await page.wait_for_text("#stale-notice", "bodega dashboard does not answer")
            assert await page.read_text("#health") == "unknown"
            dashboard.kill()
            with run_dashboard(cluster):  # It gets the same port.
                await page.wait_for_text("#health", "not serving")
                assert "The progress is unknown" in await page.read_text("#progress-text")
                assert (await page.read_text("#figures")).count("unknown") == 9

    with run_dashboard(cluster) as (dashboard, url):
        assert fetch_url(url, Host="example.org")[0] == 403
        asyncio.run(check_page(dashboard, url))


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_member_list_on_a_narrow_screen(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(tag_scheme="shared-key", node_count=1, shard_count=1)
    members = [MemberReport(n, f"{'W' * 60}{n}", False, MemberState.NEVER_TRAINED, n) for n in range(300)]
    monkeypatch.setattr(server, "build_member_reports", lambda *_: members)
    lost_leases = [takeovers.LostLeaseRow(1, 0, None, True)]
    monkeypatch.setattr(takeovers.TakeoverTable, "list_lost_leases", mock.AsyncMock(return_value=lost_leases))

    async def check_page(page):
        await page.call_method(
            "Emulation.setDeviceMetricsOverride", width=390, height=800, deviceScaleFactor=1, mobile=True
        )
        await page.wait_for_text("#member-range", "1 to 100 of 300")
        assert "unknown" in await page.read_text("#lost-leases")
        state_cell = "document.querySelector('#members td:nth-child(2)')"
        assert await page.evaluate(f"{state_cell}.getBoundingClientRect().right") < 360

        scroll_offset = "document.querySelector('#members').parentElement.scrollTop"
        await page.evaluate(f"{scroll_offset} = 500; document.querySelector('#next-page').click()")
        assert await page.evaluate(scroll_offset) == 0

        # Back restores the selected order in the same way, without a change event.
        await page.evaluate("document.querySelector('#member-order').value = 'trained_record_count'")
        await page.wait_for_text("#members td", "W199$")

    asyncio.run(serve_page(cluster, tmp_path, check_page))


def create_curves(losses):
    points = [
        CurvePoint(5000 * number, 5 * number, work=100 * number, loss=loss, loss_member_count=3 * bool(loss))
        for number, loss in enumerate(losses, 1)
    ]
    return RunCurves(WorkUnit.RECORDS, list_training_points(CurveHistory(points)), [], [], 0)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_curves_show_every_value_and_their_age(create_cluster, tmp_path, monkeypatch):
    cluster, next_cluster = (create_cluster(tag_scheme="shared-key", node_count=1) for _ in range(2))
    fetch_curves = mock.AsyncMock(return_value=None)
    monkeypatch.setattr(server, "_fetch_curves", fetch_curves)
    monkeypatch.setattr(server, "_SAMPLE_INTERVAL_SECONDS", 0.1)
    card = "#curves section"

    async def check_page(page):
        for losses, expected_text in [
            ([7, 5, 3, 2, *[0.15] * 508, 0.125], "0.125 median of 3"),
            ([*[0.2] * 20, 30, 500], "500 median of 3"),
            ([0.00301, 0.00302, 0.00304, None], "not reported"),
        ]:
            fetch_curves.return_value = create_curves(losses)
            await page.wait_for_text(card, expected_text, timeout_seconds=30)
            path = await page.evaluate(f"document.querySelector('{card} .series').getAttribute('d')")
            heights = set(map(float, re.findall(r",([\d.]+)", path)))
            assert len(heights) == len(set(filter(None, losses)))
            assert 8 <= min(heights) < max(heights) <= 112
            labels = await page.evaluate(
                f"[...document.querySelectorAll('{card} text')].map(t => t.textContent)"
            )
            assert len(set(labels[:3])) == 3

        fetch_curves.return_value = None
        await page.wait_for_text("#curves-notice", "These curves are from", timeout_seconds=30)
        shutil.copytree(next_cluster.path, cluster.path, dirs_exist_ok=True)
        await page.wait_for_text("#run", next_cluster.read_config().plan.manifest.run_id, timeout_seconds=30)
        assert "Training loss" not in await page.read_text("#curves")

    asyncio.run(serve_page(cluster, tmp_path, check_page))


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_curve_spans_a_run_that_has_more_points_than_the_ledger_keeps(create_cluster, tmp_path, monkeypatch):
    cluster, update_count = create_cluster(tag_scheme="shared-key", node_count=1), MAX_POINT_COUNT + 200
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(1)
        for number in range(1, update_count + 1):
            advance_time(ledger, 5)
            ledger.submit_update(1, loss=1000.0 - number)
        curves = build_run_curves(cluster, cluster.read_roster(), ledger.state.curves.get_history())
    monkeypatch.setattr(server, "_fetch_curves", mock.AsyncMock(return_value=curves))

    async def check_page(page):
        await page.wait_for_text(
            "#curves section", rf"(?s){1000 - update_count} from 1 member.*\s100 .*71.2K"
        )
        path = await page.evaluate("document.querySelector('#curves .series').getAttribute('d')")
        x, y = np.array(re.findall(r"[ML]([\d.]+),([\d.]+)", path), float).T
        numbers = np.array([point.update_count for point in curves.training])
        assert (len(numbers), numbers[0], numbers[-1]) == (MAX_POINT_COUNT, 1, update_count)
        for coordinates in (x, y):  # Both are linear in the update's number, across the removed points.
            assert coordinates == pytest.approx(np.interp(numbers, numbers[[0, -1]], coordinates[[0, -1]]))
            assert coordinates[0] < coordinates[-1]

    asyncio.run(serve_page(cluster, tmp_path, check_page))


def test_a_busy_port_logs_no_traceback_if_closing_the_router_suspends(create_cluster, monkeypatch, caplog):
    cluster = create_cluster(tag_scheme="shared-key", node_count=1, shard_count=1)
    close_router = Router.close

    async def close_after_suspending(router):
        await asyncio.sleep(0)
        await close_router(router)

    monkeypatch.setattr(Router, "close", close_after_suspending)
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(InputError, match="cannot listen"):
        asyncio.run(server.serve_dashboard(cluster, listener.getsockname()[1], print))
    assert "Traceback" not in caplog.text


def test_takeover_counts_that_the_shards_have_forgotten_are_not_current(monkeypatch):
    replies = [{7: TakeoverCounts(40, 10)}, {7: TakeoverCounts(40, 20)}, {7: TakeoverCounts(15, 15)}, {}]
    monkeypatch.setattr(takeovers, "_fetch_counts", mock.AsyncMock(side_effect=replies))
    observation = mock.Mock(ledger=mock.Mock(lost_leases=[mock.Mock(session_id=7, time=0)]))
    table = takeovers.TakeoverTable()
    rows = [asyncio.run(table.list_lost_leases(None, observation))[0] for _ in replies]
    assert [(row.counts.claimed_count, row.is_current) for row in rows] == [
        (10, True),
        (20, True),
        (20, False),
        (20, False),
    ]
