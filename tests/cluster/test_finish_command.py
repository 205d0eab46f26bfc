"""`bodega report` and `bodega finish` on a running cluster."""

import asyncio
import csv
import json
import shutil

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.protocol.tensors import decode_tensors
from tests.cluster.browser import open_page
from tests.cluster.commands import get_status, run_command
from tests.cluster.dashboard_process import run_dashboard

FORMULA_NAME = "=1+1"


def train_range(cluster, name, records, *options):
    path = cluster.path.parent / "records.txt"
    path.write_text("".join(f"record {index}\n" for index in records))
    state_directory = cluster.path.parent / f"state-{len(name)}"
    credentials = cluster.path.parent / f"{len(name)}.toml"
    if not credentials.exists():
        cluster.add_member(name, credentials)
    return run_command(
        "train", path, "--credentials", credentials, "--state-directory", state_directory, *options
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A finished run, whose output is in `final` beside its directory."""
    cluster = ClusterDirectory(tmp_path_factory.mktemp("finish") / "cluster")
    run_command("init", cluster.path, "--nodes", 1, "--shards", 1, "--tag-scheme", "shared-key")
    try:
        run_command("up", cluster.path, "--detach")
        train_range(cluster, "a", range(300))
        train_range(cluster, FORMULA_NAME, range(100, 500))
        train_range(cluster, "private", range(450, 600), "--no-report-counts")
        run_command("finish", cluster.path, "--output", cluster.path.parent / "final")
        yield cluster
    finally:
        stop_cluster(cluster)


def test_report_has_the_same_counts_in_each_format(cluster):
    report = json.loads(run_command("report", cluster.path, "--json").stdout)
    assert [report[f"{name}_record_count"] for name in ("offered", "trained", "saved")] == [800, 600, 200]
    assert report == json.loads((cluster.path.parent / "final/report.json").read_text())
    rows = csv.DictReader(run_command("report", cluster.path, "--csv").stdout.splitlines())
    assert [(row["name"], row["statement"], row["trained_by_others_record_count"]) for row in rows] == [
        (f"'{FORMULA_NAME}", "stated", "200"),
        ("a", "stated", "0"),
        ("private", "withheld", ""),
    ]
    assert "1 of 3 members withhold their statements" in run_command("report", cluster.path).stdout


def test_finish_writes_the_model_and_a_card_without_names_and_can_be_repeated(cluster):
    directory = cluster.path.parent / "final"
    model = (directory / "model.safetensors").read_bytes()
    card = (directory / "README.md").read_text()
    assert decode_tensors(model)
    assert "| Saved | 200 |" in card
    assert "private" not in card
    partial_path = (directory / "model.safetensors").rename(directory / f"model.safetensors.{'0a' * 8}.tmp")
    run_command("finish", cluster.path, "--output", directory)
    assert (directory / "model.safetensors").read_bytes() == model
    assert not partial_path.exists()


def test_finish_refuses_a_directory_with_other_files(cluster, tmp_path):
    (tmp_path / "README.md").write_text("mine")
    result = run_command("finish", cluster.path, "--output", tmp_path, expected_exit_code=2)
    assert "has 'README.md'" in result.stderr
    assert (tmp_path / "README.md").read_text() == "mine"


def test_train_exits_with_0_and_the_reason(cluster):
    result = train_range(cluster, "a", range(1000), "--json")
    assert "has finished the run" in result.stderr
    assert not json.loads(result.stdout)["is_complete"]


def test_finished_run_is_healthy_and_serves_exclusions_and_backups(cluster, tmp_path):
    status = get_status(cluster)
    assert (status.is_finished, status.is_healthy) == (True, True)
    (path := tmp_path / "excluded.jsonl").write_text('{"text": "record 900"}\n')
    run_command("exclusions", "allow", cluster.path, "a")
    options = ["--credentials", cluster.path.parent / "1.toml", "--state-directory", tmp_path / "state"]
    run_command("exclude", path, *options)
    run_command("backup", cluster.path, "--output", tmp_path / "backups")


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_dashboard_shows_the_report(cluster, tmp_path):
    async def check_page(url):
        async with open_page(url, tmp_path / "browser") as page:
            await page.wait_for_text("#figures", r"Records offered\s+800\s+Records saved\s+200")
            await page.wait_for_text("#members", r"400\s+200\s+0[\s\S]*withheld")

    with run_dashboard(cluster) as (_, url):
        asyncio.run(check_page(url))
