import json
import subprocess
import sys

import numpy as np

from bodega.bench.crowd_clients import CrowdLog, SessionLog
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.mirrors import compute_takeover_seconds


def test_takeover_time_counts_from_the_end_of_the_previous_holder():
    def create_log(session_id, end_time, *wins):
        wins = [(win_time, np.array(tags, np.uint64).tobytes()) for win_time, tags in wins]
        return CrowdLog(CorpusSpec(0, 0, 0.0, 0), sessions={session_id: SessionLog(end_time, wins)})

    logs = [
        create_log(3, 200.0, (95.0, [1])),
        create_log(1, 10.0, (1.0, [1, 2, 3]), (2.0, [3])),
        create_log(2, 50.0, (12.0, [1, 4]), (41.0, [2])),
    ]
    assert compute_takeover_seconds(logs).tolist() == [2.0, 45.0, 31.0]


def test_mirrors_scenario_checks_a_takeover_by_production_clients(tmp_path):
    options = ["--sessions", "4", "--duration", "1", "--lease-seconds", "6", "--shards", "2"]
    command = [sys.executable, "-m", "bodega", "bench", "--scenario", "mirrors", "--json", *options]
    command += ["--directory", str(tmp_path)]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (figures["violation_count"], figures["violations"]) == (0, {})
    assert figures["moved_claim_count"] > 0
    assert figures["job_seconds"] > figures["limit_seconds"] > 0
