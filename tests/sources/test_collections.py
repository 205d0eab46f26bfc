"""Collections as repositories, archives and converters deliver them."""

import msgspec
import pyarrow
import pyarrow.compute
import pyarrow.feather
import pyarrow.parquet
import pytest

from bodega import InputError
from bodega.client.sources.discovery import FileFinder
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.parsing import iter_payload_blocks
from bodega.client.sources.source import iter_texts

NANOSECONDS = pyarrow.timestamp("ns")
FIRST, SECOND = (f"1970-01-01 00:00:00.00000000{digit}" for digit in "79")


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def write_files(tmp_path):
    def write_files(contents):
        """A list of names gives each file its name as its text."""
        for name in contents:
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(contents[name] if isinstance(contents, dict) else name)

    return write_files


def read_texts(source, **options):
    return list(iter_texts(source, SourceOptions(**options)))


@pytest.mark.parametrize(
    "names", [["a/wiki.train.txt", "a/wiki.valid.txt"], ["a/train/1.txt", "a/x/dev/1.txt"]]
)
def test_held_out_split_is_not_trained(write_files, names):
    write_files(names)
    with pytest.raises(InputError, match=r"holds the splits (train, valid|dev, train)"):
        read_texts("a")
    for pattern in ("a/**/*.txt", "a/*", "a/**", "*"):
        with pytest.raises(InputError, match=r"holds the splits (train, valid|dev, train)"):
            read_texts(pattern)
    assert read_texts(names) == read_texts([name.replace("txt", "*") for name in names]) == names


def test_declared_splits_are_refused_but_titles_are_not_splits(write_files):
    write_files(titles := ["a/night train.txt", "a/protest.txt", "a/test.txt", "b/test.txt", "b/train.txt"])
    assert read_texts("a") + read_texts("b", format="text-file") == titles
    write_files(
        {"a/README.md": "---\r\ndata_files:\r\n- split: fit\r\n- path: x\r\n  split: 'holdout'\r\n---"}
    )
    with pytest.raises(InputError, match="holds the splits fit, holdout"):
        read_texts("a")


@pytest.mark.parametrize("source", ["deposits", "deposits/**/*.txt"])
def test_only_the_payload_of_a_bag_is_read(write_files, source):
    write_files([f"deposits/1/{name}.txt" for name in ("bagit", "manifest-md5", "tags/rights", "data/page")])
    assert read_texts(source) == ["deposits/1/data/page.txt"]


def test_underscore_names_are_read_or_named(write_files, caplog):
    write_files(names := ["a/_SUCCESSION.txt", "a/_index.txt", "a/part-12.txt"])
    assert read_texts("a") == names
    write_files(["b/_index.txt", "b/part-00000.txt"])
    assert read_texts("b") == ["b/part-00000.txt"]
    assert "such as _index.txt" in caplog.text


@pytest.mark.parametrize("source", ["a", "a/*", "a/**/*.txt", "a/*/*.txt", "a/volume", "a/volume/*.txt"])
def test_broken_link_is_an_error(write_files, tmp_path, source):
    write_files(["a/local/1.txt"])
    (tmp_path / "a/volume").symlink_to(tmp_path / "absent")
    with pytest.raises(InputError, match="volume is a broken symbolic link"):
        read_texts(source)


@pytest.mark.parametrize("source_format", [None, "text"])
@pytest.mark.parametrize(
    ("name", "text", "kind"),
    [
        ("a/1.tei", "<TEI/>", "XML"),
        ("a/1.epub", "PK\3\4", "EPUB"),
        ("a/1.wet.gz", "", "WARC"),
        ("a/1.txt", "WARC/1.1\r\n", "WARC"),
        ("a/1.txt", "\n<!DOCTYPE html>", "HTML"),
    ],
)
def test_documents_need_text_extraction(write_files, name, text, kind, source_format):
    write_files({name: text})
    for source in (name, "a"):
        with pytest.raises(InputError, match=f"is {kind}; extract its text") as refusal:
            read_texts(source, format=source_format)
        assert "--format" not in str(refusal.value)


def test_whole_files_may_be_markup_but_not_empty(write_files, caplog):
    write_files({"a/1.txt": "", "a/2.xml": "<?xml ?>", "a/3.txt": "\ufeff", "a/4.txt": "4", "a/5.txt": ""})
    assert read_texts("a", format="text-file") == ["<?xml ?>", "4"]
    assert caplog.text.count("has no records") == 3


def test_url_is_named_without_its_password():
    with pytest.raises(InputError, match=r"^source gs://\.\.\. is a URL"):
        read_texts("gs://user:secret@bucket/*.jsonl")


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        (
            pyarrow.array(
                [{"at": 7, "tags": [None] * 5}, None, {"at": 9, "tags": [None] * 4}],
                pyarrow.struct([("at", NANOSECONDS), ("tags", pyarrow.list_(pyarrow.null()))]),
            ),
            [{"at": FIRST, "tags": [None] * 5}, None, {"at": SECOND, "tags": [None] * 4}],
        ),
        (
            pyarrow.array([[7], None, [9, None]], pyarrow.list_view(NANOSECONDS)),
            [[FIRST], None, [SECOND, None]],
        ),
        (pyarrow.compute.run_end_encode(pyarrow.array([7, 9, 9], NANOSECONDS)), [FIRST, SECOND, SECOND]),
        (pyarrow.array(["PAR1PAR1", "ARROW1ARROW1", ""]), ["PAR1PAR1", "ARROW1ARROW1", ""]),
    ],
)
def test_other_columns_do_not_make_a_table_unreadable(tmp_path, column, expected):
    table = pyarrow.table({"text": list("abc"), "other": column})
    pyarrow.feather.write_feather(table, "table.arrow")
    if not isinstance(column, pyarrow.RunEndEncodedArray | pyarrow.ListViewArray):
        pyarrow.parquet.write_table(table, "table.parquet")
    for path in list(tmp_path.iterdir()):
        assert read_other_column(path) == expected


def read_other_column(path):
    (file,) = FileFinder(SourceOptions(), None).find_files(str(path))
    blocks = iter_payload_blocks(file, SourceOptions())
    return [msgspec.msgpack.decode(payload)["other"] for block in blocks for payload in block.payloads]
