"""The commands, against real processes of a run of passages."""

import asyncio
import json
import random
import shutil
import textwrap

import pytest

import bodega
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.cluster import launcher
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model
from bodega.cluster.planning.granularity import Granularity, choose_normalization
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from tests.client.real_processes import fetch_summary
from tests.cluster.browser import open_page
from tests.cluster.commands import run_command
from tests.cluster.dashboard_process import run_dashboard
from tests.passages.corpora import MANIFEST, list_passages
from tests.passages.texts import create_documents, create_sentence
from tests.sources.corpus_support import write_json_lines


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    path = tmp_path_factory.mktemp("passages") / "cluster"
    run_command(
        "init", path, "--granularity", "passage", "--nodes", 1, "--shards", 3, "--registry-processes", 1
    )
    cluster = ClusterDirectory(path)
    try:
        asyncio.run(launcher.launch_cluster(cluster))
        yield cluster
    finally:
        launcher.stop_cluster(cluster)


@pytest.fixture
def credentials(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    cluster.add_member(tmp_path.name, path := tmp_path / "member.toml")
    return path


def run_json(command, credentials, *arguments):
    return json.loads(run_command(command, "--credentials", credentials, "--json", *arguments).stdout)


def test_excluded_passage_reaches_no_trainer_in_any_document(cluster, credentials, tmp_path):
    secret = create_sentence(random.Random(10))
    run_command("exclusions", "allow", cluster.path, tmp_path.name)
    (path := tmp_path / "secret.txt").write_text(f"Note. {textwrap.fill(secret, 30)} And so\n")
    with pytest.raises(InputError, match="one document or a list of lines"):
        bodega.exclude_records(credentials, path)
    report = run_json("exclude", credentials, path, "--format", "text-file", "--list", "unguaranteed")
    assert (report["unit"], report["excluded_record_count"], report["unguaranteed_record_count"]) == (
        "passages",
        3,
        2,
    )
    assert [record["text"] for record in report["records"]] == ["Note. ", "And so\n"]
    assert bodega.exclude_records(credentials, path, format="text-file").unguaranteed_indexes == [0, 2]

    halves = create_documents(11, 300, 2, 4)
    rows = [
        {"text": f"{a} {secret.upper()} {b}", "copy": secret}
        for a, b in zip(halves[::2], halves[1::2], strict=True)
    ]
    with bodega.Client(credentials, rows) as client:
        trained = []
        for task in client.iter_tasks():
            weights = task.load_model()
            trained += [row for batch in task.iter_batches() for row in batch.rows]
            assert task.submit(weights).accepted
        assert client.get_statistics().excluded_record_count == 150
    assert sorted(row["text"].strip() for row in trained) == sorted(halves)
    assert {row["copy"] for row in trained} == {""}


def test_commands_train_and_report_by_passage(cluster, credentials, tmp_path):
    first, second, third = create_documents(12, 3, 4, 4)
    editions = [f"{first} Thank you. {second}", textwrap.fill(f"{first} Thank you.").upper()]
    fetch_summary(cluster)
    initial_tensor = asyncio.run(fetch_model(cluster))[FAKE_TENSOR_NAME]
    result = run_command(
        "train", "--credentials", credentials, write_json_lines(tmp_path / "a.jsonl", editions)
    )
    assert result.stdout.startswith("14 passages (9 distinct): trained 9 in 1 updates")
    fetch_summary(cluster)
    identities = {passage.identity.decode() for passage in list_passages(editions)}
    expected = compute_fake_delta(cluster.read_operator_credentials().fake_trainer_seed, identities)
    assert (
        asyncio.run(fetch_model(cluster))[FAKE_TENSOR_NAME] - initial_tensor == expected[FAKE_TENSOR_NAME]
    ).all()

    (row,) = run_json("lookup", credentials, f"{second} {third}")
    assert row["state"] == "mixed"
    assert [passage["state"] for passage in row["passages"]] == ["done"] * 4 + ["unclaimed"] * 4

    path = write_json_lines(tmp_path / "b.jsonl", [f"{third} {second}", third.lower()])
    lines = run_command("overlap", "--credentials", credentials, path, "--show").stdout.splitlines()
    assert lines == [f"{path}:1\tdone\t{second!r}", f"{path}:2\trepeated\t{third.lower()!r}"]

    statement, mapping = tmp_path / "statement.json", tmp_path / "mapping.jsonl"
    for _ in range(2):  # The second run replaces both files.
        summary = run_json("attest", credentials, path, "--output", statement, "--mapping", mapping)
    assert (summary["contained_tag_count"], summary["absent_tag_count"]) == (4, 4)
    rows = map(json.loads, mapping.read_text().splitlines())
    assert "".join(row["text"] for row in rows if row["state"] == "contained") == second
    assert run_json("lookup", credentials, "--attestation", statement, second)[0]["state"] == "contained"


def test_run_requires_the_feature_and_has_a_larger_key_quota(cluster):
    plan = cluster.read_config().plan
    assert plan.manifest.required_features == ("passages",)
    assert plan.settings["key_service"]["max_evaluations_per_member"] == 480_000_000


def test_next_run_inherits_the_granularity_unless_it_is_given():
    assert choose_normalization(None, None, MANIFEST) == Normalization.PASSAGES
    assert choose_normalization(Granularity.RECORD, None, MANIFEST) == Normalization.LINES
    with pytest.raises(InputError, match="needs --granularity record"):
        choose_normalization(None, Normalization.WHITESPACE, MANIFEST)


def test_backup_and_exclusions_count_passages(cluster, tmp_path):
    assert "PASSAGES" in run_command("exclusions", "list", cluster.path).stdout
    result = run_command("backup", cluster.path, "--output", tmp_path / "backups")
    assert " passages)" in result.stdout + result.stderr


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_dashboard_counts_passages(cluster, tmp_path):
    async def read_page(url):
        async with open_page(url, tmp_path / "browser") as page:
            await page.wait_for_text("#progress-text", "passages done")
            return await page.read_text("#content")

    with run_dashboard(cluster) as (_, url):
        text = asyncio.run(read_page(url))
    assert "Passages per second" in text
    assert "record" not in text.lower()
