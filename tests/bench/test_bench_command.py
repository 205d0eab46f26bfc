import json
import subprocess
import sys
import time


def test_steady_scenario_settles_records_and_removes_its_cluster(tmp_path):
    options = ["--duration", "0.5", "--sessions", "6", "--update-size", "700", "--register"]
    command = [sys.executable, "-m", "bodega", "bench", "--json", "--directory", str(tmp_path), *options]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (figures["violation_count"], figures["violations"]) == (0, {})
    assert 0 < figures["newly_done_per_second"] < figures["records_per_second"]
    assert figures["server_cpu_seconds_per_million"] > 0
    assert figures["claim_p99_ms"] >= figures["claim_p50_ms"] > 0
    assert not list(tmp_path.iterdir())


def test_unknown_setting_is_reported_as_bad_input(tmp_path):
    command = [
        sys.executable,
        "-m",
        "bodega",
        "bench",
        "--directory",
        str(tmp_path),
        "--set",
        "raft.unknown=1",
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "unknown keys ['unknown']" in result.stderr
    assert not list(tmp_path.iterdir())


def test_repeated_sigterm_stops_the_cluster_without_a_traceback(tmp_path):
    options = ["--scenario", "hot-tags", "--sessions", "30", "--duration", "1", "--directory", str(tmp_path)]
    command = [sys.executable, "-m", "bodega", "bench", *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        output = ""
        while "phase quiet" not in output:
            line = process.stderr.readline()
            assert line, output
            output += line
        process.terminate()
        time.sleep(0.05)
        process.terminate()
        output = process.stderr.read()
    assert (process.returncode, "Traceback" in output, output.split()[-1]) == (1, False, "Aborted!"), output
    assert not list(tmp_path.iterdir())
