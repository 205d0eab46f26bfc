"""The curves, the schedule and the pause through the commands, and the plots in a real browser."""

import asyncio
import contextlib
import csv
import gzip
import json
import math
import shutil

import pytest

import bodega
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from tests.cluster.browser import open_page
from tests.cluster.commands import get_status, run_command
from tests.cluster.dashboard_process import run_dashboard
from tests.cluster.test_monitoring import fetch_url

LOSSES = {"a": 2.0, "b": 3.0, "wrong": 1e9, "invalid": math.nan}


def score_rows(weights, rows):
    print("This line must not enter the JSON.")
    return sum(float(row["loss"]) for row in rows), len(rows)


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def submit_loss(client, loss):
    task = next(client.iter_tasks(100))
    weights = task.load_model()
    for batch in task.iter_batches():
        batch.add_loss(loss)
    assert task.submit(weights=weights, allow_unchanged=True).accepted
    return batch.learning_rate


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A paused run that was restored from a backup. Each member of LOSSES has trained and evaluated once."""
    directory = tmp_path_factory.mktemp("steering")
    original, restored = ClusterDirectory(directory / "original"), ClusterDirectory(directory / "restored")
    run_command("init", original.path, "--nodes", 1, "--shards", 1, "--tag-scheme", "shared-key")
    with contextlib.ExitStack() as resources:
        resources.callback(stop_cluster, original)
        run_command("up", original.path, "--detach")
        run_command("schedule", original.path, "0:1e-3", "100k:2e-3", "2.5M:1e-5", "--cosine-decay")
        clients = []
        for name in LOSSES:
            credentials = original.add_member(name, directory / f"{name}.toml")
            rows = [{"text": f"{name} {index}"} for index in range(100)]
            clients.append(resources.enter_context(bodega.Client(credentials, rows, directory / name)))
        assert list(map(submit_loss, clients, LOSSES.values())) == pytest.approx([1e-3] * 4, rel=0.01)
        for name, loss in LOSSES.items():
            path = directory / "held-out.csv.gz"
            lines = [f"text {index},{loss + index % 2}\n" for index in range(100)]
            path.write_bytes(gzip.compress("".join(["text,loss\n", *lines]).encode()))
            options = ["--credentials", directory / f"{name}.toml", "--scorer", f"{__name__}:score_rows"]
            result = run_json_command("evaluate", path, *options, expected_exit_code=math.isnan(loss))
            assert (result["token_count"], result["is_reported"]) == (100, not math.isnan(loss))
        path.write_bytes(
            gzip.compress("".join(["text,loss\n", *(f"{i % 99},{i}\n" for i in range(200))]).encode())
        )
        assert not run_json_command("evaluate", path, *options)["is_reported"]  # It has 99 distinct texts.
        run_command("backup", original.path, "--output", directory / "backups")
        assert "The run is paused" in run_command("pause", original.path).stdout
        run_command("backup", original.path, "--output", directory / "backups")
    run_command("key", "export", original.path, "--output", directory / "key")
    run_command("key", "export-authority", original.path, "--output", directory / "authority")
    key_options = ["--tag-key", directory / "key", "--authority", directory / "authority"]
    run_command(
        "restore", directory / "backups", restored.path, "--previous-run", original.path, *key_options
    )
    try:
        run_command("up", restored.path, "--detach")
        yield restored
    finally:
        stop_cluster(restored)


def test_json_csv_and_prometheus_have_the_medians(cluster):
    curves = run_json_command("curves", cluster.path)
    assert (curves["training"][-1]["training_loss"], curves["invalid_metric_count"]) == (3.0, 1)
    [row] = csv.DictReader(run_command("curves", cluster.path, "--csv", "held-out").stdout.splitlines())
    assert (row["held_out_loss"], row["member_count"]) == ("3.5", "3")
    assert "held-out 1,000,000,000: wrong" in run_command("curves", cluster.path).stdout
    [leader] = [process for process in get_status(cluster).processes if "ledger" in process.leader_of]
    _, text = fetch_url(f"http://{leader.http_address}/metrics")
    expected = {"training_loss": 3.0, "held_out_loss": 3.5, "accepted_work_total": 400.0, "is_paused": 1.0}
    for name, value in expected.items():
        assert f'bodega_group_{name}{{group="ledger"}} {value}\n' in text


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_page_plots_the_curves_on_a_narrow_screen(cluster, tmp_path):
    async def check_page(url):
        async with open_page(url, tmp_path / "browser") as page:
            await page.call_method(
                "Emulation.setDeviceMetricsOverride", width=390, height=800, deviceScaleFactor=1, mobile=True
            )
            await page.wait_for_text("#curves", r"Training loss\s+3 median of 3 members; 1 invalid report")
            await page.wait_for_text("#curves", r"Held-out loss\s+3.5 median of 3 members")
            await page.wait_for_text("#figures", r"State\s+paused")
            paths = await page.evaluate(
                "[...document.querySelectorAll('#curves .series')].map(p => p.outerHTML)"
            )
            assert ["M" in path and "NaN" not in path for path in paths] == [True] * 6
            assert await page.evaluate("document.documentElement.scrollWidth") == 390

            await page.evaluate(
                "import('./static/plots.js').then(plots => document.querySelector('header').append("
                "plots.createPlot('', [[0, 3], [1, 1e9], [2, 2]], "
                "{computeRange: plots.computeFittedRange, allowsLogScale: true, formatX: String})))"
            )
            await page.wait_for_text("header", r"(?s)\s1\s+31.62K\s+1B\s.*log scale")
            for low_value in (0, -3):
                await page.evaluate(
                    "import('./static/plots.js').then(plots => document.querySelector('header').append("
                    f"plots.createPlot('', [[0, {low_value}], [1, 1e9], [2, 2]], {{allowsLogScale: true}})))"
                )
            await page.wait_for_text("header", r"(?s)(log scale.*){3}")

    with run_dashboard(cluster) as (_, url):
        asyncio.run(check_page(url))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["1e-4"], "must be TOKENS:RATE"),
        (["0:1e-4", "1M:0"], "bodega pause"),
        (["inf:1e-4"], "must be pairs"),
        (["0:1e-4", "--clear"], "takes none"),
    ],
)
def test_invalid_schedule_changes_nothing(cluster, arguments, message):
    assert message in run_command("schedule", cluster.path, *arguments, expected_exit_code=2).output
    points = run_json_command("schedule", cluster.path)["schedule"]["points"]
    assert points == [[0, 1e-3], [100_000, 2e-3], [2_500_000, 1e-5]]


def test_status_shows_the_pause_until_the_run_is_resumed(cluster):
    assert "paused until `bodega resume`" in run_command("status", cluster.path).stdout
    try:
        assert run_json_command("resume", cluster.path)["is_paused"] is False
        assert get_status(cluster).is_paused is False
    finally:
        bodega.RunControl(cluster.path).pause_run()


def test_earlier_restore_point_gets_the_newest_pause(cluster, tmp_path):
    directory = cluster.path.parent
    options = ["--tag-key", directory / "key", "--authority", directory / "authority", "--nodes", 1]
    options += ["--trial", "--trust-backup-members", "--restore-point", 1]
    assert "It is paused" in run_command("restore", directory / "backups", tmp_path / "a", *options).output

    control = bodega.RunControl(cluster.path)
    schedule = control.fetch_steering().schedule
    run_command("backup", cluster.path, "--output", tmp_path / "backups")
    with contextlib.ExitStack() as resources:
        resources.callback(control.set_schedule, schedule.points, cosine_decay=True)
        control.set_schedule([(0, 1e-6)])  # Only the serving ledger has this change.
        run_command("restore", tmp_path / "backups", tmp_path / "b", *options)
        resources.callback(stop_cluster, ClusterDirectory(tmp_path / "b"))
        run_command("up", tmp_path / "b", "--detach")
        assert run_json_command("schedule", tmp_path / "b")["learning_rate"] == 1e-6


def test_operator_log_has_the_points_of_a_schedule(cluster):
    assert "0:0.001 100000:0.002 2500000:1e-05" in run_command("operator", "log", cluster.path).stdout
