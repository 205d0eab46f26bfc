"""`bodega simulate` and `bodega demo` on real processes."""

import hashlib
import json
import subprocess
import sys
import unicodedata

import pytest

from bodega.simulation.generator import WorkloadOptions, generate_workload
from bodega.simulation.workload import read_client_texts, read_schedule

EDGE_TEXTS = ["", " ", "line\u2028separator", "carriage\rreturn", "nul\0", "café", "cafe\u0301", "x" * 70_000]


def run_bodega(*arguments):
    return subprocess.run(
        [sys.executable, "-m", "bodega", *map(str, arguments)], capture_output=True, text=True
    )


def write_workload(directory, texts_by_client, events):
    clients = {}
    for number, (name, texts) in enumerate(texts_by_client.items()):
        lines = (json.dumps({"text": text, "id": 1}, ensure_ascii=False) + "\n" for text in texts)
        (directory / f"client-{number:04}.jsonl").write_bytes("".join(lines).encode())
        clients[name] = {
            "file": f"client-{number:04}.jsonl",
            "training_delay_seconds_per_record": 0.01,
            "records_per_update": 50,
            "clock_offset_seconds": 3600 * (number - 1),
        }
    schedule = {"lease_seconds": 2, "server_count": 3, "clients": clients, "events": events, "unknown": 1}
    (directory / "schedule.json").write_text(json.dumps(schedule))


def create_event(at_seconds, target, action, name=None, **fields):
    return {"at_seconds": at_seconds, "target": target, "action": action, "name": name, **fields}


def test_each_text_is_accepted_once_under_every_kind_of_event(tmp_path):
    shared_texts = [f"shared record {number}" for number in range(600)] + EDGE_TEXTS
    texts_by_client = {name: [*shared_texts, f"only at {name}"] for name in ("a", "b", "server-1")} | {
        "empty": []
    }
    events = [
        *(create_event(0, "client", "join", name) for name in texts_by_client),
        create_event(1, "client", "kill", "a", phase="update_in_flight"),
        create_event(4, "client", "restart", "a", keep_local_state=False),
        create_event(1, "client", "pause", "b", phase="training"),
        create_event(5, "client", "resume", "b"),
        create_event(3, "client", "disconnect", "server-1"),
        create_event(6, "client", "reconnect", "server-1"),
        create_event(2, "aggregator", "kill", "aggregator"),
        create_event(3, "server", "kill", "server-1"),
        create_event(3, "server", "wipe", "server-1"),
        create_event(3, "server", "wipe", "server-2"),
        create_event(4, "server", "restart", "server-1"),
        create_event(
            7, "network", "partition", groups=[["server-2"], ["server-1", "server-3"]], one_way=True
        ),
        create_event(9, "network", "heal"),
        create_event(9, "server", "pause", "server-3"),
    ]
    write_workload(tmp_path, texts_by_client, events)
    result = run_bodega("simulate", tmp_path, "--output-directory", tmp_path / "out", "--json")
    assert result.returncode == 0, result.stdout + result.stderr

    updates = [
        json.loads(line) for line in (tmp_path / "out/accepted-updates.jsonl").read_bytes().splitlines()
    ]
    expected_texts = {
        unicodedata.normalize("NFC", text) for texts in texts_by_client.values() for text in texts
    }
    expected_hashes = sorted(hashlib.sha256(text.encode()).hexdigest() for text in expected_texts)
    assert sorted(digest for update in updates for digest in update["texts_sha256"]) == expected_hashes
    assert {update["client"] for update in updates} == {"a", "b", "server-1"}
    summary = json.loads(result.stdout)
    assert summary == json.loads((tmp_path / "out/summary.json").read_text())
    assert "the server has not been killed" in [skipped["reason"] for skipped in summary["skipped_events"]]
    assert run_bodega("check", tmp_path / "out/history.jsonl").returncode == 0


def test_demo_passes_on_given_files(tmp_path):
    (tmp_path / "first.csv").write_text("text\n" + "".join(f"record {number}\n" for number in range(300)))
    (tmp_path / "second.txt").write_text("".join(f"record {number}\n" for number in range(200, 400)))
    result = run_bodega("demo", tmp_path / "first.csv", tmp_path / "second.txt", "--json")
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads(result.stdout)
    assert (summary["trained_record_count"], summary["duplicates_avoided_count"]) == (400, 100)


@pytest.mark.parametrize(
    ("event", "expected_message"),
    [
        (create_event(0, "client", "explode", "a"), "'explode'"),
        (create_event(0, "client", "join", "nobody"), "unknown client 'nobody'"),
        (create_event(0, "server", "kill", "server-9"), "unknown server 'server-9'"),
        (create_event(-1, "client", "join", "a"), "at_seconds"),
    ],
)
def test_invalid_schedule_is_refused(tmp_path, event, expected_message):
    write_workload(tmp_path, {"a": []}, [event])
    result = run_bodega("simulate", tmp_path, "--output-directory", tmp_path / "out")
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_generated_workload_is_valid_uneven_and_reproducible(tmp_path):
    for name in ("first", "second"):
        generate_workload(tmp_path / name, WorkloadOptions(client_count=30, record_count=20_000, seed=5))
    schedule = read_schedule(tmp_path / "first")
    assert schedule == read_schedule(tmp_path / "second")
    files = [read_client_texts(tmp_path / "first" / spec.file) for spec in schedule.clients.values()]
    assert max(map(len, files)) > 30 * min(map(len, files))
    assert 0.2 < 1 - len(set().union(*files)) / sum(map(len, files)) < 0.5
