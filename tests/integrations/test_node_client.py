"""The Node.js example beside Python clients. Record N has one character that selects counter N."""

import asyncio
import concurrent.futures
import contextlib
import json
import random
import subprocess

import msgspec
import numpy as np
import psutil
import pytest
import safetensors.numpy

import bodega
from bodega.bench.model_members import open_passive_sessions
from bodega.client.opening import load_credentials
from bodega.cluster.model import fetch_model
from bodega.codec.sampling import list_sampled_indexes
from bodega.protocol.identity import Peer, Role
from bodega.protocol.model.sampled_blocks import Sampling
from bodega.protocol.run.manifest import Aggregation, Normalization
from bodega.tagging.normalization import UNICODE_VERSION, WHITE_SPACE, normalize_texts
from bodega.transport.certificates import create_authority, issue_identity
from tests.client.real_processes import fetch_summary
from tests.cluster.commands import get_pids, get_status, wait_until
from tests.integrations.extras import REPOSITORY_PATH, require_node_client

require_node_client()

CLIENT_PATH = REPOSITORY_PATH / "examples" / "node-client"
COUNTER_COUNT = 2**18  # 2 MiB, so that models and updates take several chunks.
FIRST_CODE_POINT = 0x4E00
FIRST_UPDATE_FACTOR = (1 + 255 / 256 / 0.3) / 256  # The share among 256 tasks, with its look-ahead.


@pytest.fixture
def cluster(tmp_path, start_new_cluster):
    model_path = tmp_path / "initial.safetensors"
    safetensors.numpy.save_file({"counts": np.zeros(COUNTER_COUNT, np.int64)}, model_path)
    return start_new_cluster(model_path=model_path, aggregation=Aggregation.SUM, lease_seconds=10)


def create_texts(indexes, accent="\u00e9"):
    return [chr(FIRST_CODE_POINT + index) + accent for index in indexes]


def count_characters(texts):
    return np.bincount([ord(character) for text in texts for character in text], minlength=COUNTER_COUNT)


@contextlib.contextmanager
def start_node_client(cluster, name, lines):
    directory = cluster.path.parent
    cluster.add_member(name, directory / f"{name}.toml")
    (directory / f"{name}.jsonl").write_text("".join(line + "\n" for line in lines))
    command = ["node", CLIENT_PATH / "train.js", f"{name}.toml", f"{name}.jsonl"]
    with subprocess.Popen(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def format_lines(texts):
    return [json.dumps({"text": text}) for text in texts]


def create_python_client(cluster, name, texts):
    credentials = cluster.add_member(name, cluster.path.parent / f"{name}.toml")
    return bodega.Client(credentials, bodega.Texts(texts), cluster.path.parent / f"{name}-state")


def read_task_texts(task):
    return [text for batch in task.iter_batches() for text in batch.texts]


def train_python_client(client):
    with client:
        for task in client.iter_tasks(max_records=50):
            task.submit({"counts": count_characters(read_task_texts(task))})
    return client.get_statistics().trained_record_count


def wait_for_counts(process):
    output, errors = process.communicate(timeout=200)
    assert process.returncode == 0, errors
    return json.loads(output), errors


def check_model(cluster, record_count):
    expected_counts = count_characters(create_texts(range(record_count)))
    np.testing.assert_array_equal(asyncio.run(fetch_model(cluster))["counts"], expected_counts)
    assert get_status(cluster).done_tag_count == record_count


def test_node_client_uploads_rotated_blocks(tmp_path, start_new_cluster):
    model_path, texts = tmp_path / "initial.safetensors", ["".join(map(chr, range(FIRST_CODE_POINT, 0x6000)))]
    safetensors.numpy.save_file({"z\u00e4hler": np.zeros(COUNTER_COUNT + 1, np.float32)}, model_path)
    cluster = start_new_cluster(model_path=model_path, node_count=1, download_encoding="exact")
    with start_node_client(cluster, "node", format_lines(texts)) as process:
        wait_for_counts(process)
    [counts], expected_counts = asyncio.run(fetch_model(cluster)).values(), count_characters(texts)
    error = np.linalg.norm(counts[:-1] - expected_counts) / np.linalg.norm(expected_counts)
    assert error == pytest.approx(0.367, abs=0.04)  # That of 2 bits.
    assert counts[:-1] @ expected_counts == pytest.approx(expected_counts.sum(), rel=1e-4)


def test_node_client_uploads_the_assigned_sample(tmp_path, start_new_cluster):
    model_path, texts = tmp_path / "initial.safetensors", ["".join(map(chr, range(FIRST_CODE_POINT, 0x9000)))]
    safetensors.numpy.save_file({"counts": np.ones(COUNTER_COUNT + 1, np.float32)}, model_path)
    cluster = start_new_cluster(model_path=model_path, node_count=1, download_encoding="exact")

    async def train_beside_other_tasks():
        cluster.add_member("idle", credentials_path := tmp_path / "idle.toml")
        sessions = await open_passive_sessions([load_credentials(credentials_path)] * 255, 1)
        with start_node_client(cluster, "node", format_lines(texts)) as process:
            await asyncio.to_thread(wait_for_counts, process)
        await asyncio.gather(*(session.close() for session in sessions))
        return (await fetch_model(cluster))["counts"][:-1] - 1

    change, counts = asyncio.run(train_beside_other_tasks()), count_characters(texts)
    is_sampled = np.isin(
        np.arange(COUNTER_COUNT) // 256, list_sampled_indexes("counts", 1025, Sampling(4, 1))
    )
    assert not change[~is_sampled].any()
    assert np.corrcoef(change, counts * is_sampled)[0, 1] > 0.9
    assert change @ counts / (counts @ is_sampled) == pytest.approx(4 * FIRST_UPDATE_FACTOR, rel=0.01)


def test_node_client_tags_in_a_run_that_follows_another(create_cluster, start_new_cluster, tmp_path):
    model_path = tmp_path / "initial.safetensors"
    safetensors.numpy.save_file({"counts": np.zeros(COUNTER_COUNT, np.int64)}, model_path)
    options = {"model_path": model_path, "aggregation": Aggregation.SUM, "node_count": 1}
    cluster = start_new_cluster(previous_run_path=create_cluster(**options).path, **options)
    with start_node_client(cluster, "node", format_lines(create_texts(range(10)))) as process:
        wait_for_counts(process)
    check_model(cluster, 10)


def test_node_and_python_clients_train_overlapping_records_once(cluster):
    # The Node.js client's records are in NFD, and it has 50 of them twice.
    lines = format_lines(create_texts([*range(100, 500), *range(100, 150)], accent="e\u0301"))
    clients = [
        create_python_client(cluster, "first", create_texts(range(250))),
        create_python_client(cluster, "second", create_texts([*range(200, 300), *range(400, 600)])),
    ]
    with (
        start_node_client(cluster, "node", lines) as process,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        python_counts = list(pool.map(train_python_client, clients))
        counts, _ = wait_for_counts(process)
    assert counts["distinct_record_count"] == 400
    assert counts["trained_record_count"] >= 100
    assert counts["trained_record_count"] + sum(python_counts) == 600
    check_model(cluster, 600)


def test_node_client_takes_over_after_losing_its_lease_and_a_server(cluster):
    with contextlib.ExitStack() as stack:
        with create_python_client(cluster, "holder", create_texts(range(60))) as client:
            tasks = client.iter_tasks(max_records=20)
            task = next(tasks)
            done_texts = read_task_texts(task)
            assert task.submit({"counts": count_characters(done_texts)}).accepted
            held_texts = read_task_texts(next(tasks))
            process = stack.enter_context(
                start_node_client(cluster, "node", format_lines(create_texts(range(90))))
            )
            assert "Waiting for records" in process.stderr.readline()

            psutil.Process(process.pid).suspend()
            wait_until(lambda: len(fetch_summary(cluster).sessions) == 1)
            for name, pid in get_pids(cluster).items():
                if name.startswith(("server-1-", "key-1-")):
                    psutil.Process(pid).kill()
            psutil.Process(process.pid).resume()
        counts, errors = wait_for_counts(process)
    assert "The lease was lost" in errors
    assert held_texts
    assert counts["trained_record_count"] == 90 - len(done_texts)
    check_model(cluster, 90)


def test_node_client_names_the_line_of_a_bad_record(create_cluster):
    cluster = create_cluster()
    for name, (line, expected_message) in {
        "syntax": ("{", "JSON"),
        "field": ('{"text": 7}', '"text" is not a string'),
        "surrogate": (r'{"text": "\ud800"}', "unpaired surrogate"),
    }.items():
        with start_node_client(cluster, name, ['{"text": "valid"}', line]) as process:
            errors = process.communicate(timeout=60)[1]
        assert process.returncode == 1
        assert f"{name}.jsonl:2: " in errors
        assert expected_message in errors


def test_node_client_refuses_a_character_that_its_unicode_table_lacks(create_cluster):
    cluster = create_cluster()
    run_version = cluster.read_operator_credentials().manifest.tags.unicode_version
    node_version = subprocess.check_output(["node", "--print", "process.versions.unicode"], text=True).strip()
    if run_version.startswith(node_version):
        pytest.skip(f"Node.js has the run's Unicode version, {run_version}")
    with start_node_client(cluster, "node", format_lines(["\u0378"])) as process:
        errors = process.communicate(timeout=60)[1]
    assert process.returncode == 1
    assert f"Node.js has Unicode {node_version}, the run {run_version}" in errors


def test_node_client_retries_through_a_long_outage_and_logs_the_cause():
    script = (
        'import { CallError } from "./connection.js"; import { Router } from "./router.js";'
        "let time = 0; performance.now = () => time;"
        "console.log(await new Router({ tls: {}, manifest: {} }).retryCall(async (attempt) => {"
        '  if (attempt === 2) return "answered";'
        '  time += 3600e3; throw new CallError({ code: "unreachable", message: "no leader" });'
        "}));"
    )
    command = ["node", "--input-type=module", "--eval", script]
    result = subprocess.run(command, cwd=CLIENT_PATH, capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("answered\n", 2 * "still retrying: unreachable: no leader\n")


def test_node_client_exits_if_it_trusts_no_server(cluster, tmp_path):
    cluster.add_member("node", credentials_path := tmp_path / "node.toml")
    script = (
        'import { readFileSync } from "node:fs"; import { parse } from "smol-toml";'
        'import { Router } from "./router.js";'
        'const credentials = parse(readFileSync(0, "utf-8")); delete credentials.tls.ca_certificate;'
        "let time = 0; performance.now = () => (time += 5000);"
        'await new Router(credentials).callGateway({ type: "Ping" }).catch(({ code }) => console.log(code));'
    )
    command = ["node", "--input-type=module", "--eval", script]
    output = subprocess.check_output(
        command, cwd=CLIENT_PATH, input=credentials_path.read_bytes(), timeout=60
    )
    assert output == b"untrusted_server\n"


def test_node_client_refuses_a_certificate_of_another_authority(create_cluster, tmp_path):
    create_cluster().add_member("node", path := tmp_path / "node.toml")
    foreign = issue_identity(create_authority("another-run"), Peer(Role.MEMBER, "node", 1))
    credentials = msgspec.toml.decode(path.read_bytes())
    credentials["tls"] |= {"certificate": foreign.certificate, "private_key": foreign.private_key}
    path.write_bytes(msgspec.toml.encode(credentials))
    (tmp_path / "node.jsonl").write_text('{"text": "a"}\n')
    command = ["node", CLIENT_PATH / "train.js", path, tmp_path / "node.jsonl"]
    assert "not issued by" in subprocess.run(command, capture_output=True, text=True, timeout=150).stderr


def test_lock_file_names_no_registry():
    packages = json.loads((CLIENT_PATH / "package-lock.json").read_text())["packages"]
    assert len(packages) > 1
    assert not any("resolved" in package for package in packages.values())


@pytest.mark.parametrize("normalization", [name for name in Normalization if name != Normalization.PASSAGES])
def test_node_client_normalizes_like_the_python_client(normalization):
    generator = random.Random(1)
    texts = ["".join(generator.choices(f"ae\u0301\r\n\x1c\ufeff{WHITE_SPACE}", k=n % 8)) for n in range(2000)]
    script = (
        'import { readFileSync } from "node:fs"; import { normalizeText } from "./tags.js";'
        f'const manifest = {{ unicode_version: "{UNICODE_VERSION}", normalization: "{normalization}" }};'
        'const texts = JSON.parse(readFileSync(0, "utf-8"));'
        "console.log(JSON.stringify(texts.map((text) => normalizeText(text, manifest))));"
    )
    command = ["node", "--input-type=module", "--eval", script]
    output = subprocess.check_output(command, cwd=CLIENT_PATH, input=json.dumps(texts).encode())
    assert json.loads(output) == normalize_texts(texts, normalization)


def test_node_client_alone_in_a_mean_run_gets_full_steps(tmp_path, start_new_cluster):
    model_path = tmp_path / "initial.safetensors"
    safetensors.numpy.save_file({"counts": np.zeros(COUNTER_COUNT, np.int64)}, model_path)
    cluster = start_new_cluster(model_path=model_path, aggregation=Aggregation.MEAN)
    texts = create_texts(range(2500))
    with start_node_client(cluster, "node", format_lines(texts)) as process:
        assert process.wait(120) == 0, process.stderr.read()
    np.testing.assert_array_equal(asyncio.run(fetch_model(cluster))["counts"], count_characters(texts))


def test_node_client_refuses_a_gateway_of_another_run(cluster, tmp_path):
    run_id = cluster.add_member("node", path := tmp_path / "node.toml").manifest.run_id
    path.write_text(path.read_text().replace(run_id, "earlier"))
    (tmp_path / "node.jsonl").write_text('{"text": "a"}\n')
    command = ["node", CLIENT_PATH / "train.js", path, tmp_path / "node.jsonl"]
    assert "does not serve run earlier" in subprocess.run(command, capture_output=True, text=True).stderr


def test_node_client_claims_in_the_order_of_its_tags(start_new_cluster, tmp_path, monkeypatch):
    (tmp_path / "log_claims.mjs").write_text(
        f'import {{ Session }} from "{(CLIENT_PATH / "session.js").as_uri()}";'
        "const { claimRecords } = Session.prototype;"
        "Session.prototype.claimRecords = function (shard, records) {"
        '  for (const { tag } of records) console.error("claimed", tag.toString("hex"));'
        "  return claimRecords.call(this, shard, records);"
        "};"
    )
    monkeypatch.setenv("NODE_OPTIONS", f"--import={(tmp_path / 'log_claims.mjs').as_uri()}")
    model_path = tmp_path / "initial.safetensors"
    safetensors.numpy.save_file({"counts": np.zeros(COUNTER_COUNT, np.int64)}, model_path)
    cluster = start_new_cluster(
        node_count=1, shard_count=1, model_path=model_path, aggregation=Aggregation.SUM
    )
    with start_node_client(cluster, "library", format_lines(create_texts(range(1500)))) as process:
        _, errors = wait_for_counts(process)
    lines = [line for line in errors.splitlines() if line.startswith("claimed")]
    assert len(lines) == 1500
    assert all(map(str.__lt__, lines, lines[1:]))


@pytest.mark.parametrize(
    "corruption",
    [
        "request.elements.copy(answer, 32, 32, 64)",
        "answer.set(Buffer.concat([answer.subarray(32, 64), answer.subarray(0, 32)]))",
    ],
    ids=["one-wrong-element", "two-swapped-elements"],
)
def test_node_client_trains_no_duplicate_after_a_wrong_element(cluster, tmp_path, monkeypatch, corruption):
    lines = format_lines(create_texts(range(5)))
    with start_node_client(cluster, "first", lines) as process:
        wait_for_counts(process)
    (tmp_path / "corrupt_answers.mjs").write_text(
        f'import {{ Router }} from "{(CLIENT_PATH / "router.js").as_uri()}";'
        "const { callKeyService } = Router.prototype;"
        "Router.prototype.callKeyService = async function (request) {"
        "  const answer = Buffer.from(await callKeyService.call(this, request));"
        f" {corruption};"
        "  return answer;"
        "};"
    )
    monkeypatch.setenv("NODE_OPTIONS", f"--import={(tmp_path / 'corrupt_answers.mjs').as_uri()}")
    with start_node_client(cluster, "second", lines) as process:
        errors = process.communicate(timeout=200)[1]
    check_model(cluster, 5)
    assert process.returncode == 1
    assert "check element" in errors
