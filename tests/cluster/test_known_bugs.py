"""Open bugs of the operator's commands; see docs/known-bugs.md."""

import pytest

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
