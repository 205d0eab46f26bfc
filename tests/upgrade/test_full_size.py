"""The short forms of benchmarks/full_size, and proof that its checks can fail."""

import os
import subprocess
import sys
import zlib
from pathlib import Path

import numpy as np
import pytest

from benchmarks.full_size.checks import find_violations
from benchmarks.full_size.figures import describe_window
from benchmarks.full_size.report import list_phases, summarize_run
from benchmarks.full_size.results import read_result
from benchmarks.full_size.windows import WindowSamples

PREVIOUS_PYTHON = os.environ.get("BODEGA_PREVIOUS_PYTHON")
COMMON_OPTIONS = (
    "--servers-per-site=1 --registry-processes=1 --workers=1 --trainers=8 --corpus-tasks=12 "
    "--timeout-seconds=500"
)
REHEARSAL_PHASES = [
    "previous",
    "upgrade",
    "finalize",
    "features",
    "steady",
    "backup",
    "site lost",
    "rebuild",
    "recovered",
]


def run_locally(directory, options, *arguments):
    """The command fails on any violation or error."""
    command = [sys.executable, "-m", "benchmarks.full_size", "local", *f"{COMMON_OPTIONS} {options}".split()]
    command += [*arguments, "--directory", directory / "run", "--output", path := directory / "result"]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])
    return path


def assert_faults_are_found(path, cases):
    for add_fault, expected_kind in cases:
        add_fault(result := read_result(path))
        if expected_kind != "wrong_model_slice":  # Its replay takes most of the time.
            result.ledger.weight_windows.clear()
        assert expected_kind in find_violations([result])


def find_complete_member(result):
    return next(member for member in result.load.members if member.is_complete)


def repeat_update(result):
    update_id = find_complete_member(result).accepted_update_ids[0]
    result.ledger.updates += [update for update in result.ledger.updates if update.update_id == update_id]


def drop_update(result):
    update_id = find_complete_member(result).accepted_update_ids[0]
    result.ledger.updates = [update for update in result.ledger.updates if update.update_id != update_id]


def skip_records_of_unfinished_member(result):
    member = find_complete_member(result)
    member.is_complete = False
    member.bitmaps = {
        key: zlib.compress(bytes(len(zlib.decompress(data)))) for key, data in member.bitmaps.items()
    }


def train_preloaded_records(result):
    member = find_complete_member(result)
    update_id = member.accepted_update_ids[0]
    member.bitmaps[update_id] = zlib.compress(b"\xff" * len(zlib.decompress(member.bitmaps[update_id])))


def change_loaded_model(result):
    version, data = max(result.load.loaded_models)
    result.load.loaded_models = [(version, (1.001 * np.frombuffer(data)).tobytes())]


def change_sent_encoding(result):
    digest = result.ledger.updates[-1].digest
    encoding = dict(result.load.encodings)[digest]
    result.load.encodings.append((digest, encoding._replace(rotation_seed=encoding.rotation_seed[::-1])))


def lose_restored_tag(result):
    result.restore.won_ids += result.restore.done_ids[:8]
    result.restore.done_ids = result.restore.done_ids[8:]


def expire_passive_session(result):
    result.load.expired_passive_ids.append(1)


@pytest.mark.timeout(700)
def test_every_answer_is_right_and_measured_with_stand_in_members(tmp_path):
    options = "--members=200 --production-trainers=2 --parameters=3000000 --join-interval-seconds=0"
    options += " --join paced 20000 --vanish peak --surge peak 4 --preload=300000 --skip-downloads paced"
    path = run_locally(tmp_path, options, "--phase=paced:4:0.01", "--phase=peak:8:0.02")

    phases = list_phases(results := [read_result(path)])
    assert [phase.name for phase in phases] == ["paced", "peak"]
    load = results[0].load
    assert len(load.killed_numbers) >= 4
    assert len(load.joiner_numbers) == 1
    assert sum(member.number >= 400_000 for member in load.members) >= 4
    whole_run = phases[0]._replace(start_time=results[0].usage.times[0], end_time=results[0].usage.times[-1])
    figures = describe_window(WindowSamples(results, whole_run))
    for prefix in ("Server CPU-s", "download,", "upload,", "Median fold", "Members' bytes", "Slices"):
        (row,) = (row for name, row in figures.items() if name.startswith(prefix))
        assert sum(row) > 0, prefix
    cases = [
        (repeat_update, "trained_twice"),
        (drop_update, "record_skipped"),
        (skip_records_of_unfinished_member, "untrained_record_settled"),
        (train_preloaded_records, "done_record_trained"),
        (change_sent_encoding, "wrong_model_slice"),
    ]
    assert_faults_are_found(path, cases)


@pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.6.0")
@pytest.mark.timeout(700)
def test_every_answer_is_right_through_an_upgrade_a_lost_site_and_a_restore(tmp_path):
    options = (
        "--members=40 --parameters=300000 --load-fraction=0.001 --previous-load-ratio=1 --phase-seconds=4"
    )
    path = run_locally(tmp_path, options, "--previous-python", PREVIOUS_PYTHON)

    summary = summarize_run([result := read_result(path)])
    assert (summary["violations"], summary["errors"]) == ({}, [])
    assert [phase.name for phase in list_phases([result])] == REHEARSAL_PHASES
    assert all(summary[f"{name}_count"] for name in ("finished_member", "killed_member", "joiner"))
    assert 0 < result.restore.update_count < len(result.ledger.updates)
    cases = [
        (repeat_update, "trained_twice"),
        (drop_update, "accepted_update_missing"),
        (drop_update, "record_skipped"),
        (change_loaded_model, "member_got_wrong_model"),
        (lose_restored_tag, "restored_wrong_claim_answer"),
        (expire_passive_session, "healthy_session_expired"),
    ]
    assert_faults_are_found(path, cases)
