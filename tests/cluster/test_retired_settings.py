"""A run's stored settings may include some that only an earlier release knows."""

from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import run_command


def test_restored_and_next_runs_inherit_no_retired_setting(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    config = cluster.read_config()
    settings = {
        "admission": {"max_sessions": 7},
        "key_service": {"slice_elements": 8, "max_evaluations_per_member": 5000},
    }
    cluster.write_config(replace(config, plan=replace(config.plan, settings=settings)))
    keys = export_keys(cluster, tmp_path)
    back_up_cluster(cluster, tmp_path / "backup")
    run_command("down", cluster.path)
    commands = {"restored": ["restore", tmp_path / "backup", *keys], "next": ["init", "--this-run-only"]}
    for name, command in commands.items():
        run_command(*command, tmp_path / name, "--previous-run", cluster.path)
        inherited_settings = ClusterDirectory(tmp_path / name).read_config().plan.settings
        assert inherited_settings == {"key_service": {"max_evaluations_per_member": 5000}}
