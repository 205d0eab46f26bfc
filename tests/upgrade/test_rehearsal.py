"""The short form of benchmarks/rehearsal, and proof that its checks can fail."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.rehearsal.checks import find_violations
from benchmarks.rehearsal.report import create_report
from benchmarks.rehearsal.results import read_result

PREVIOUS_PYTHON = os.environ.get("BODEGA_PREVIOUS_PYTHON")
OPTIONS = (
    "--servers-per-site=1 --registry-processes=1 --workers=1 --members=40 --trainers=8 --parameters=300000 "
    "--load-fraction=0.001 --previous-load-ratio=1 --corpus-tasks=12 --phase-seconds=4 --timeout-seconds=500"
)
PHASES = [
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

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.6.0")


def repeat_update(result):
    result.ledger.updates.append(result.ledger.updates[0])


def drop_update(result):
    update_id = next(log for log in result.loads[0].members if log.finished_numbers).accepted_update_ids[0]
    result.ledger.updates = [update for update in result.ledger.updates if update.update_id != update_id]


def change_loaded_model(result):
    version, data = max(model for load in result.loads for model in load.loaded_models)
    for load in result.loads:
        load.loaded_models = {(version, (1.001 * np.frombuffer(data)).tobytes())}


def lose_restored_tag(result):
    result.restore.won_ids += result.restore.done_ids[:8]
    result.restore.done_ids = result.restore.done_ids[8:]


def expire_passive_session(result):
    result.loads[0].expired_passive_count = 1


@pytest.mark.timeout(700)
def test_every_answer_is_right_through_an_upgrade_a_lost_site_and_a_restore(tmp_path):
    path = tmp_path / "result"
    command = [sys.executable, "-m", "benchmarks.rehearsal", "local", *OPTIONS.split()]
    command += ["--previous-python", PREVIOUS_PYTHON, "--directory", tmp_path / "run", "--output", path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])

    report = create_report([result := read_result(path)])
    assert (report["violations"], report["errors"], list(report["phases"])) == ({}, [], PHASES)
    assert all(report[f"{name}_count"] for name in ("finished_member", "killed_member", "joiner"))
    assert 0 < result.restore.update_count < len(result.ledger.updates)
    for add_fault, expected_kind in [
        (repeat_update, "trained_twice"),
        (drop_update, "accepted_update_missing"),
        (drop_update, "record_skipped"),
        (change_loaded_model, "member_got_wrong_model"),
        (lose_restored_tag, "restored_wrong_claim_answer"),
        (expire_passive_session, "healthy_session_expired"),
    ]:
        add_fault(result := read_result(path))
        assert expected_kind in find_violations([result])
