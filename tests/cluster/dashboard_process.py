"""Runs `bodega dashboard`, and reads the snapshots from which its page is drawn."""

import contextlib
import json
import subprocess

from tests.cluster.commands import BODEGA_COMMAND, wait_until
from tests.cluster.test_monitoring import fetch_url


@contextlib.contextmanager
def run_dashboard(cluster):
    with subprocess.Popen(
        [*BODEGA_COMMAND, "dashboard", cluster.path], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process, process.stdout.readline().strip()
        finally:
            process.kill()


def wait_for_snapshot(url, predicate):
    def fetch_matching_snapshot():
        snapshot = json.loads(fetch_url(f"{url}snapshot.json")[1])["snapshot"]
        return predicate(snapshot) and snapshot

    return wait_until(fetch_matching_snapshot)


def get_activity(snapshot):
    return snapshot["progress"]["activity"] or {}


def get_member_totals(snapshot):
    return {
        member["name"]: (member["state"], member["trained_record_count"]) for member in snapshot["members"]
    }
