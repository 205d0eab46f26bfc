"""Open bugs of the operator's commands; see docs/known-bugs.md."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.protocol.errors import InputError
from tests.cluster.commands import run_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K498: only the first mark is removed")
def test_concatenated_names_file_gives_names_without_marks(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    (names_path := tmp_path / "names.txt").write_bytes(
        "North\n".encode("utf-8-sig") + "South\n".encode("utf-8-sig")
    )
    run_command(
        "member", "invite", cluster.path, "--names-file", names_path, "--output", tmp_path / "tokens.csv"
    )
    assert [member.name for member in cluster.list_members()] == ["North", "South"]


@pytest.mark.xfail(strict=True, raises=InputError, reason="K505: saving a learned topology is not optional")
def test_command_succeeds_if_a_newer_topology_cannot_be_saved(create_cluster, monkeypatch):
    def refuse_write(*_):
        raise InputError("cannot write cluster.toml: No space left on device")

    async def learn_topology():
        async with cluster.connect_as_operator() as router:
            router.update_topology(replace(router.topology, version=router.topology.version + 1))

    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    monkeypatch.setattr("bodega.cluster.directory.write_config_file", refuse_write)
    monkeypatch.setattr(type(cluster), "is_idle", lambda *_: False)
    asyncio.run(learn_topology())
