"""A next run with a new tag key keeps its members, who accept that key only by its fingerprint."""

from bodega.cluster.access.key_approvals import requires_approval
from bodega.cluster.access.key_usage import read_key_node_config, read_node_usage
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.tagging.quota import IMPORT_MARKER_FILE_NAME
from tests.cluster.commands import check_model, run_command, train_texts
from tests.cluster.test_key_approvals import FINGERPRINTS, list_approvals
from tests.cluster.test_operators import read_refusal

OPTIONS = {"node_count": 1, "shard_count": 1, "registry_process_count": 1}


def generate_key(path):
    """Return its fingerprint. Its manifest is beside it."""
    run_command("key", "generate", "--output", path)
    run_command("key", "manifest", path, "--output", path.with_suffix(".manifest"))
    return run_command("key", "fingerprint", path).stdout.strip()


def test_member_accepts_the_new_key_only_by_its_fingerprint(start_new_cluster, add_holder, tmp_path, request):
    cluster, next_run = start_new_cluster(**OPTIONS), ClusterDirectory(tmp_path / "next")
    member_path, operator_path = (
        add_holder("member", cluster.path, "a"),
        add_holder("operator", cluster.path, "b"),
    )
    train_texts(cluster, "a", ["first"], member_path)
    fingerprint, other_fingerprint = (
        generate_key(tmp_path / "new.toml"),
        generate_key(tmp_path / "other.toml"),
    )
    refresh = ["refresh", "--credentials", member_path]
    assert "still has the pinned" in read_refusal(*refresh, "--tag-key-fingerprint", fingerprint)
    stop_cluster(cluster)

    command = ["init", next_run.path, "--previous-run", cluster.path]
    assert "--new-tag-key" in read_refusal(*command, "--tag-key", tmp_path / "new.toml")
    assert "key generate" in read_refusal(*command, "--new-tag-key")
    run_command(*command, "--tag-key", tmp_path / "new.toml", "--new-tag-key")
    assert not read_node_usage([next_run.get_node_directory("key-1")])
    request.addfinalizer(lambda: stop_cluster(next_run))
    run_command("up", next_run.path, "--detach")

    content = member_path.read_bytes()
    for options in ([], ["--tag-key-fingerprint", other_fingerprint], ["--tag-key-fingerprint", ""]):
        assert fingerprint not in read_refusal(*refresh, *options)
    assert member_path.read_bytes() == content
    run_command(*refresh, "--tag-key-fingerprint", fingerprint)
    run_command(*refresh)
    train_texts(next_run, "a", ["first", "second"], member_path)
    check_model(next_run, ["first", "second"])
    assert "--tag-key-fingerprint" in read_refusal("operator", "refresh", operator_path)
    run_command("operator", "refresh", operator_path, "--tag-key-fingerprint", fingerprint)
    run_command("member", "list", operator_path)


def test_approvals_move_to_a_node_with_the_new_key(create_cluster, tmp_path):
    for name in ("old", "new"):
        generate_key(tmp_path / f"{name}.toml")
    cluster = create_cluster(tag_manifest_path=tmp_path / "old.manifest", **OPTIONS)
    run_command("key", "install", tmp_path / "old.toml", old_node := cluster.get_node_directory("key-1"))
    run_command("key", "approve", old_node, *FINGERPRINTS)
    options = ["--previous-run", cluster.path, "--new-tag-key", "--tag-manifest", tmp_path / "new.manifest"]
    run_command("init", tmp_path / "next", *options)
    node = ClusterDirectory(tmp_path / "next").get_node_directory("key-1")
    assert "key install" in read_refusal("key", "import-usage", old_node, node)
    run_command("key", "install", tmp_path / "new.toml", node)
    assert (node / IMPORT_MARKER_FILE_NAME).exists()
    run_command("key", "import-usage", old_node, node)
    assert requires_approval(read_key_node_config(node))
    assert list_approvals(node) == list_approvals(old_node)
