import json
import struct

import xxhash

from tests.cluster import stored_data
from tests.cluster.commands import check_model, run_command, train_texts
from tests.cluster.stored_data import DONE_COUNT, TEXTS


def test_the_first_formats_open_whole(create_cluster):
    cluster = create_cluster(**stored_data.OPTIONS)
    stored_data.restore_stored_data(cluster)
    run_command("migrate", cluster.path)
    run_command("up", cluster.path, "--detach")
    report = json.loads(run_command("audit", cluster.path, "--json").stdout)
    assert (report["done_tag_count"], report["notes"]) == (DONE_COUNT, [])
    check_model(cluster, TEXTS[:DONE_COUNT])
    train_texts(cluster, "library", TEXTS)  # It takes over the stored claims, and skips the done records.
    check_model(cluster, TEXTS)


def test_a_newer_format_is_refused_and_left_untouched(create_cluster):
    cluster = create_cluster(**stored_data.OPTIONS)
    stored_data.restore_stored_data(cluster)
    run_command("migrate", cluster.path)
    (path,) = cluster.path.rglob("shard-0/state/checkpoint")
    body = struct.pack("<I", 99) + path.read_bytes()[12:]
    path.write_bytes(struct.pack("<Q", xxhash.xxh3_64_intdigest(body)) + body)
    state_files = {path: path.read_bytes() for path in path.parent.iterdir()}
    assert "format version 99" in run_command("up", cluster.path, "--detach", expected_exit_code=1).stderr
    assert {path: path.read_bytes() for path in path.parent.iterdir()} == state_files


def test_audit_and_up_refuse_a_cluster_of_an_earlier_release_until_its_migration(create_cluster):
    def read_files():
        return {path: path.read_bytes() for path in cluster.path.rglob("*") if path.is_file()}

    cluster = create_cluster(**stored_data.OPTIONS)
    stored_data.restore_stored_data(cluster)
    files = read_files()
    for command in ("audit", "up"):
        assert "bodega migrate" in run_command(command, cluster.path, expected_exit_code=2).stderr
    assert read_files() == files
    run_command("migrate", cluster.path)
    assert json.loads(run_command("audit", cluster.path, "--json").stdout)["done_tag_count"] == DONE_COUNT
