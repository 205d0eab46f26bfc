"""Paths that must not lead to other files, held-out splits or a table's deleted rows."""

from pathlib import Path

import pytest

from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_files(*names):
    for path in map(Path, names):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("text\n" * (path.suffix == ".csv") + str(path))


@pytest.mark.parametrize("source", ["current/../a.txt", "current/../*.txt", "curr*/../a.txt"])
def test_the_parent_of_a_link_is_that_of_its_target(source):
    create_files("a.txt", "mount/a.txt", "mount/release/b.txt")
    Path("current").symlink_to("mount/release")
    assert list(iter_texts(source)) == ["mount/a.txt"]


@pytest.mark.parametrize(
    "names",
    [
        ("Train.txt", "Test.txt"),
        ("News_TRAIN.csv", "News_TEST.csv"),
        ("wiki_Train.txt", "wiki_Test.txt"),
        ("train.txt", "wiki_Test.txt"),
        ("WikiTrain-1.txt", "WikiTest.csv"),
        ("Train_data/a.txt", "Test_data/b.txt"),
        ("train set/a.txt", "test set/b.txt"),
        ("News Train.csv", "News Test.csv"),
        ("News Train Set/a.txt", "News Test Set/b.txt"),
        ("news train.txt", "news test.txt"),
        ("wiki_train.txt", "wiki_Test.txt"),
        ("01 Train/a.txt", "02 Test/b.txt"),
        ("News Train/a.txt", "News Test/b.txt"),
        ("News Train.txt", "News Test.txt"),
        ("wiki_train.txt", "Test_data/b.txt"),
        ("trainset.txt", "testset.txt"),
        ("Train/a.txt", "Test/a.txt"),
        ("train/dev-docs.txt", "test/dev-docs.txt"),
    ],
)
def test_splits_are_found_in_any_case_and_above_other_words(names):
    create_files(*names)
    with pytest.raises(InputError, match="holds the splits test, train"):
        list(iter_texts("."))
    assert tuple(iter_texts(names)) == names


@pytest.mark.parametrize(
    "names",
    [
        ["The_Acid_Test.txt", "The_Train/1.txt", "Train_Robbery.txt"],
        ["The Test.txt", "The Train.txt"],
    ],
)
def test_capitalized_titles_are_not_splits(names):
    create_files(*names)
    assert list(iter_texts(".")) == names


@pytest.mark.parametrize(
    ("log", "partition"),
    [("_delta_log/0.json", "year=1/day=2"), ("metadata/1.metadata.json", "data"), (".hoodie/1", "asia/1")],
)
def test_a_partition_of_a_table_is_refused(log, partition):
    create_files(f"table/{log}", name := f"table/{partition}/a.txt")
    Path("links").mkdir()
    Path("links/recent").symlink_to(f"../table/{partition}")
    for source in (f"table/{partition}", f"table/{partition}/*", "links", "links/*", "links/**/*.txt"):
        with pytest.raises(InputError, match="may include deleted"):
            list(iter_texts(source))
    assert list(iter_texts(name)) == [name]
