"""Globs match what the standard library matches, and report what it would pass over."""

import errno
import glob
import os

import pytest

from bodega.client.sources.globbing import iter_glob_matches, split_glob
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.test_saved_files import create_dataset, encode_arrow, write_tree


@pytest.mark.parametrize(
    "pattern",
    [
        "*",
        "*/",
        "a/**",
        "a/**/",
        "**/*.txt",
        "*/b/?.txt",
        "*/1.txt",
        "a/.*/*",
        "./a/[12]*",
        "*/../*.txt",
        "a//*",
    ],
)
def test_matches_are_those_of_the_glob_module(tmp_path, monkeypatch, pattern):
    monkeypatch.chdir(tmp_path)
    write_tree(tmp_path, dict.fromkeys(["0.txt", "a/1.txt", "a/.2.txt", "a/.c/3.txt", "a/b/4.txt"], b""))
    (tmp_path / "link").symlink_to("a")
    for variant in (pattern, f"{tmp_path}/{pattern}"):
        expected_paths = set(map(os.path.abspath, glob.glob(variant, recursive=True)))
        assert set(iter_glob_matches(*split_glob(variant), lambda _: True)) == expected_paths


@pytest.mark.parametrize("pattern", ["**/*.txt", "*/*.txt", "*/1.txt", "b/*", "b/1.txt"])
def test_an_unreadable_directory_is_an_error(tmp_path, monkeypatch, pattern):
    write_tree(tmp_path, {"a/1.txt": b"a", "b/1.txt": b"b"})

    def deny_access(function, prefix):
        def call_function(path, **options):
            if str(path).startswith(prefix):
                raise PermissionError(errno.EACCES, "Permission denied", path)
            return function(path, **options)

        return call_function

    for name, prefix in {"listdir": "b", "scandir": "b", "lstat": "b/", "stat": "b/"}.items():
        monkeypatch.setattr(
            os, name, deny_access(getattr(os, name), f"{tmp_path}/{prefix}")
        )  # Also for root.
    with pytest.raises(InputError, match="Permission denied"):
        list(iter_texts(tmp_path / pattern))


@pytest.mark.parametrize("pattern", ["", "**/*.txt", "*/*.txt", "*"])
def test_lost_and_found_is_ignored_only_if_it_is_unreadable(tmp_path, monkeypatch, pattern):
    write_tree(tmp_path, {"a/1.txt": b"a", "lost+found/1.txt": b"b"})
    assert list(iter_texts(tmp_path / pattern)) == ["a", "b"]
    monkeypatch.setattr(os, "access", lambda path, mode: not str(path).endswith("lost+found"))
    assert list(iter_texts(tmp_path / pattern)) == ["a"]


@pytest.mark.parametrize(
    "metadata",
    [
        {"README.md": b"---\ndata_files:\n- split: fit\n- split: fit_holdout\n---"},
        {"dataset_info.json": {"splits": {"fit": {}, "fit_holdout": {}}}},
    ],
)
def test_a_glob_may_match_only_one_declared_split(tmp_path, metadata):
    write_tree(
        tmp_path, metadata | {"x-fit.arrow": encode_arrow("a"), "x-fit_holdout.arrow": encode_arrow("b")}
    )
    with pytest.raises(InputError, match="holds the splits fit, fit_holdout"):
        list(iter_texts(tmp_path / "**/*.arrow"))
    assert list(iter_texts([tmp_path / "*fit.*", tmp_path / "*holdout*"])) == ["a", "b"]


@pytest.mark.parametrize(
    ("name", "content"),
    [("state.json", {"text": "c"}), ("state.json", [{"text": "c"}]), ("dataset_dict.json", {"text": "c"})],
)
def test_a_file_that_is_only_named_like_metadata_hides_nothing(tmp_path, name, content):
    write_tree(tmp_path, {"a.arrow": encode_arrow("a"), "b/1.txt": b"b", name: content})
    assert list(iter_texts(tmp_path)) == list(iter_texts(tmp_path / "*")) == ["a", "b", "c"]


def test_files_beside_a_saved_dataset_are_named(tmp_path, caplog):
    write_tree(tmp_path, create_dataset("", "a") | {"added.txt": b"b"})
    assert list(iter_texts(tmp_path)) == ["a"]
    assert "such as added.txt" in caplog.text


@pytest.mark.parametrize("name", ["tmp_notes", "cache-logs"])
def test_a_cached_dataset_may_be_named_like_a_temporary_file(tmp_path, name):
    files = {
        "dataset_info.json": {"dataset_name": name, "splits": {"train": {}}},
        f"{name}-train.arrow": encode_arrow("a"),
        "cache-1f.arrow": encode_arrow("mapped"),
        "tmpk3_x9a0q": b"",
    }
    write_tree(tmp_path, files)
    assert list(iter_texts(tmp_path)) == list(iter_texts(tmp_path / "*")) == ["a"]


@pytest.mark.parametrize("pattern", ["data", "data/*.txt", "link", "link/*.txt"])
@pytest.mark.parametrize(
    ("names", "readme"),
    [
        (["train-00000-of-00001", "extra-00000-of-00001"], b""),
        (
            ["a", "b"],
            b"---\nconfigs:\n- data_files:\n    train: data/a.txt\n    extra: data/b.txt\n---",
        ),
    ],
)
def test_data_directory_of_a_repository_with_several_splits_is_refused(tmp_path, pattern, names, readme):
    (tmp_path / "data").mkdir()
    (tmp_path / "link").symlink_to("data")
    (tmp_path / "README.md").write_bytes(readme)
    for name in names:
        (tmp_path / "data" / f"{name}.txt").write_text(f"{name}\n")
    with pytest.raises(InputError, match="holds the splits extra, train"):
        list(iter_texts([tmp_path / pattern]))
    assert list(iter_texts([tmp_path / "data" / f"{name}*" for name in names])) == names


@pytest.mark.parametrize("pattern", ["corpus", "corpus/*/*.txt"])
@pytest.mark.parametrize(
    ("names", "readme"),
    [
        (["train-00000-of-00001", "extra-00000-of-00001"], b""),
        (["a", "b"], b"---\nconfigs:\n- data_files: {train: data/a.txt, extra: data/b.txt}\n---"),
    ],
)
def test_several_splits_behind_a_link_within_the_source_are_refused(tmp_path, pattern, names, readme):
    files = {f"repository/data/{name}.txt": name.encode() for name in names}
    write_tree(tmp_path, files | {"repository/README.md": readme, "corpus/other/c.txt": b"c"})
    (tmp_path / "corpus/letters").symlink_to("../repository/data")
    with pytest.raises(InputError, match="holds the splits extra, train"):
        list(iter_texts(tmp_path / pattern))
    (tmp_path / f"repository/data/{names[1]}.txt").unlink()
    assert list(iter_texts(tmp_path / pattern)) == [names[0], "c"]


@pytest.mark.parametrize("pattern", ["corpus", "corpus/*/*.txt"])
def test_links_to_repositories_with_one_split_each_are_accepted(tmp_path, pattern):
    (tmp_path / "corpus").mkdir()
    for name, split in (("letters", "train"), ("newspapers", "english")):
        write_tree(tmp_path, {f"{name}/data/{split}-00000-of-00001.txt": name.encode()})
        (tmp_path / "corpus" / name).symlink_to(f"../{name}/data")
    assert list(iter_texts(tmp_path / pattern)) == ["letters", "newspapers"]


def test_held_out_shards_in_another_data_directory_are_refused(tmp_path):
    names = ["2025/data/train-00000-of-00001.txt", "2026/data/holdout-00000-of-00001.txt"]
    write_tree(tmp_path, dict.fromkeys(names, b"a"))
    with pytest.raises(InputError, match="holdout, train"):
        list(iter_texts(tmp_path))
