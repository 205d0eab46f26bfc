"""A dataset repository gives the files that its README declares, and only one split."""

import json

import pytest

from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError

TRAIN, RESERVED = "data/train-00000-of-00001.jsonl", "data/reserved-00000-of-00001-5f2c.jsonl"


def create_repository(directory, front_matter, names):
    """Each file has one record: its name."""
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(json.dumps({"text": name}) if name.endswith("l") else name)
    (directory / "README.md").write_text(f"---\n{front_matter}\n---\n# Letters\n", newline="\r\n")
    return str(directory)


@pytest.mark.parametrize(
    "front_matter",
    [
        "dataset_info:\n  splits:\n  - name: train\n  - name: reserved",
        "dataset_info:\n- config_name: a\n  splits: [{name: train}, {name: reserved}]",
        "configs: [{data_files: [{path: data/t*, split: train}, {path: data/r*, split: reserved}]}]",
        "configs:\n- data_files: {train: data/t*, reserved: data/r*}",
        "license: mit",
    ],
)
def test_several_splits_are_refused(tmp_path, front_matter):
    repository = create_repository(tmp_path, front_matter, [TRAIN, RESERVED])
    for source in (repository, f"{repository}/**/*.jsonl"):
        with pytest.raises(InputError, match="holds the splits reserved, train"):
            list(iter_texts(source))
    assert list(iter_texts([f"{repository}/data/train-*", f"{repository}/*/res*"])) == [TRAIN, RESERVED]


def test_a_glob_is_refused_if_the_declared_paths_put_its_files_in_several_splits(tmp_path):
    front_matter = "configs: [{data_files: [{path: a.jsonl, split: old}, {path: b.jsonl, split: new}]}]"
    repository = create_repository(tmp_path, front_matter, ["a.jsonl", "b.jsonl"])
    with pytest.raises(InputError, match="holds the splits new, old"):
        list(iter_texts(f"{repository}/*.jsonl"))


@pytest.mark.parametrize(
    "front_matter",
    [
        "configs:\n- config_name: default\n  data_files:\n  - split: train\n    path: data/train-*",
        "configs:\n- data_files: '*/*.jsonl'",
        "configs:\n- data_files: ['./data/**/*.jsonl']",
        "configs:\n- data_dir: data",
        "configs:\n- {data_dir: null, data_files: 'data/*'}",
        "configs:\n- {data_dir: ~, data_files: [{split: train, path: 'data/*'}]}",
        "configs:\n- {data_dir: data, data_files: NULL}",
        "configs:\n- {data_dir: data, data_files: 'train-*'}",
        "dataset_info: {splits: [{name: train}]}",
    ],
)
def test_undeclared_files_are_ignored_with_a_warning(tmp_path, caplog, front_matter):
    repository = create_repository(tmp_path, front_matter, [TRAIN, "LICENSE.txt", "tools/a/b.jsonl"])
    assert list(iter_texts(repository)) == list(iter_texts(f"{repository}/*")) == [TRAIN]
    assert "README.md does not declare, such as LICENSE.txt" in caplog.text
    assert list(iter_texts(f"{repository}/LICENSE.txt")) == ["LICENSE.txt"]


@pytest.mark.parametrize(
    "front_matter",
    [
        "configs: [en, de]",
        "configs:\n- {config_name: a, data_files: a.jsonl}\n- config_name: all",
        "dataset_info: {splits: [{name: train}]}",
        "title: Notes: part 1",
        "A line between two rules.",
        "description: |\n  split: one\n  split: two",
    ],
)
def test_a_readme_without_declared_paths_selects_nothing(tmp_path, front_matter):
    names = ["a.jsonl", "b.txt"]
    assert list(iter_texts(create_repository(tmp_path, front_matter, names))) == names


@pytest.mark.parametrize(("value", "name"), [("'null'", "null"), ("2020", "2020"), ("no", "no")])
def test_a_declared_directory_keeps_its_spelling(tmp_path, value, name):
    repository = create_repository(tmp_path, f"configs:\n- data_dir: {value}", [f"{name}/a.jsonl", "b.txt"])
    assert list(iter_texts(repository)) == [f"{name}/a.jsonl"]


def test_invalid_declarations_are_refused(tmp_path):
    with pytest.raises(InputError, match=r"README\.md has invalid YAML"):
        list(iter_texts(create_repository(tmp_path, "configs:\n- data_files: *.jsonl", ["a.jsonl"])))


def test_several_revisions_in_the_cache_of_the_hub_are_refused(tmp_path):
    repository = tmp_path / "datasets--library--letters"
    create_repository(repository / "snapshots" / ("1" * 40), "license: mit", ["a.jsonl"])
    assert list(iter_texts(repository)) == ["a.jsonl"]
    snapshot = create_repository(repository / "snapshots" / ("2" * 40), "license: mit", ["b.jsonl"])
    for source in (repository, f"{repository}/**/*.jsonl"):
        with pytest.raises(InputError, match="2 revisions"):
            list(iter_texts(source))
    assert list(iter_texts(snapshot)) == ["b.jsonl"]


@pytest.mark.parametrize("pattern", ["corpus", "corpus/letters", "corpus/letters/*/*.jsonl"])
def test_several_revisions_behind_a_link_are_refused(tmp_path, pattern):
    snapshots = tmp_path / "datasets--library--letters" / "snapshots"
    create_repository(snapshots / ("1" * 40), "license: mit", ["a.jsonl"])
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus/letters").symlink_to(snapshots)
    assert list(iter_texts(tmp_path / pattern)) == ["a.jsonl"]
    create_repository(snapshots / ("2" * 40), "license: mit", ["b.jsonl"])
    with pytest.raises(InputError, match="2 revisions"):
        list(iter_texts(tmp_path / pattern))


@pytest.mark.parametrize("pattern", ["corpus", "corpus/*", "corpus/*/*.jsonl"])
def test_links_that_each_select_one_revision_are_accepted(tmp_path, pattern):
    snapshots = tmp_path / "datasets--library--letters" / "snapshots"
    (tmp_path / "corpus").mkdir()
    for language, revision in (("en", "1" * 40), ("fr", "2" * 40)):
        create_repository(snapshots / revision, "license: mit", [f"{language}/a.jsonl"])
        (tmp_path / "corpus" / language).symlink_to(snapshots / revision / language)
    assert list(iter_texts(tmp_path / pattern)) == ["en/a.jsonl", "fr/a.jsonl"]
