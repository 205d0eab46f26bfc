"""Members find a cluster whose machines have all been replaced since their credentials were written."""

import shutil

from bodega import Client, Texts
from bodega.client.opening import load_credentials
from bodega.node.supervisor import terminate_node_processes
from tests.cluster.commands import run_command, start_command, wait_until
from tests.cluster.test_enrollment import invite_members
from tests.cluster.test_key_usage import add_key_node
from tests.cluster.test_topology_changes import FAST_SETTINGS
from tests.sources.corpus_support import write_json_lines


def test_old_credentials_and_tokens_follow_moved_machines(start_new_cluster, tmp_path):
    cluster = start_new_cluster(shard_count=1, settings=FAST_SETTINGS)
    path, state_directory = tmp_path / "library.toml", tmp_path / "state"
    cluster.add_member("library", path)
    token = invite_members(cluster, "archive")["archive"]
    with Client(path, Texts(["first"]), state_directory) as client:
        result = run_command("node", "add", cluster.path, "--count", 3)
        assert "will lead no shard" in result.stdout + result.stderr
        run_command("node", "remove", cluster.path, "server-1", "server-2", "server-3")
        run_command("refresh", "--credentials", shutil.copy(path, tmp_path / "copy.toml"))
        run_command("enroll", token, "--output", tmp_path / "archive.toml")
        wait_until(lambda: "server-4-gateway" in " ".join(client._client._engine._router.topology.processes))
    add_key_node(cluster, "127.0.0.1")
    run_command("node", "remove", cluster.path, "key-1", "key-2")
    terminate_node_processes([cluster.get_node_directory("aggregator")])  # The last address in the file.

    options = ["--credentials", path, "--state-directory", state_directory]
    with start_command("overlap", write_json_lines(tmp_path / "a.jsonl", ["second"]), *options) as process:
        try:
            assert process.wait(60) == 0
        finally:
            process.kill()
    with Client(path, Texts(["first"]), state_directory) as client:
        assert client.download_model(tmp_path / "model.safetensors").version == 0
    run_command("refresh", *options)
    assert load_credentials(path).topology.processes == cluster.read_topology().processes


def test_a_command_that_polls_nothing_saves_new_addresses(start_new_cluster, tmp_path):
    cluster = start_new_cluster(shard_count=1, settings=FAST_SETTINGS)
    cluster.add_member("library", path := tmp_path / "library.toml")
    run_command("node", "add", cluster.path)
    source = write_json_lines(tmp_path / "a.jsonl", ["first"])
    run_command("overlap", source, "--credentials", path, "--state-directory", tmp_path / "state")
    assert b"server-4-gateway" in (tmp_path / "state" / "topology").read_bytes()
