import json
import subprocess
import sys


def test_stranded_scenario_takes_over_every_record(tmp_path):
    options = ["--sessions", "10", "--duration", "0.2", "--lease-seconds", "6", "--shards", "2"]
    options += ["--claim-size", "10", "--directory", str(tmp_path)]
    command = [sys.executable, "-m", "bodega", "bench", "--scenario", "stranded", "--json", *options]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (figures["violation_count"], figures["violations"]) == (0, {})
    assert figures["small_taken_over_record_count"] == 5000
    assert figures["large_taken_over_record_count"] == 125_000
    assert figures["takeover_max_seconds"] > 0
    assert not list(tmp_path.iterdir())


def test_crowd_scenario_checks_what_production_clients_trained(tmp_path):
    options = ["--sessions", "12", "--duration", "0.3", "--shards", "2", "--directory", str(tmp_path)]
    command = [sys.executable, "-m", "bodega", "bench", "--scenario", "crowd", "--json", *options]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (figures["violation_count"], figures["violations"]) == (0, {})
    assert figures["server_cores"] > figures["gateway_cores"] >= 0
    assert figures["registered_tags_per_second"] > 0
    assert figures["tagged_records_per_second"] > 0


def test_outage_scenario_sends_each_survivor_only_its_own_records(tmp_path):
    options = ["--sessions", "8", "--records", "3000", "--lease-seconds", "4", "--shards", "2"]
    options += ["--directory", str(tmp_path)]
    command = [sys.executable, "-m", "bodega", "bench", "--scenario", "outage", "--json", *options]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (figures["violation_count"], figures["waiting_record_count"]) == (0, 1200)
    assert 4 * 1200 <= figures["notice_bytes"] < 2 * 4 * 1200
