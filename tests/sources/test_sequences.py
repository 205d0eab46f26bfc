"""Sequences whose subscripts or elements are not those of a list of strings."""

import datetime
import io
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from types import SimpleNamespace

import numpy as np
import pyarrow.parquet
import pytest

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import ScanProgress, SourcePosition
from bodega.client.sources.sequence_source import Texts
from bodega.client.sources.source import iter_texts, open_source
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization


class LabelledSeries:
    """Subscripts select by label, as in a pandas Series."""

    def __init__(self, values, labels):
        self.iloc, self._labels = np.array(values, object), np.array(labels)

    def __len__(self):
        return len(self.iloc)

    def __getitem__(self, label):
        return self.iloc[self._labels == label]


def test_a_series_is_read_by_position():
    texts, labels = ["a", "b", "c"], [0, 0, 1]
    assert list(iter_texts(Texts(LabelledSeries(texts, labels)))) == texts
    assert list(iter_texts(LabelledSeries([{"text": text} for text in texts], labels))) == texts


@pytest.mark.parametrize("elements", [np.array([["a"], ["b"]]), [{"text": "a"}], {0: "a"}])
def test_texts_takes_only_a_sequence_of_strings(elements):
    with pytest.raises(InputError, match="Texts takes"):
        list(iter_texts(Texts(elements)))


def read_identities(source):
    return [text for block in source.iter_blocks(SourcePosition(), ScanProgress()) for text in block.texts]


def open_fields(records, text_field="text"):
    return open_source(records, SourceOptions(text_field=text_field), Normalization.EXACT)


def test_dataset_with_one_open_file_is_read_by_one_thread_at_a_time():
    class LineDataset:
        def __len__(self):
            return len(lines)

        def __getitem__(self, index):
            file.seek(3 * index)
            time.sleep(0.001)  # A real read releases the GIL too.
            return {"text": file.read(3)}

    lines = [b"%03d" % index for index in range(100)]
    file = io.BytesIO(b"".join(lines))
    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(read_identities, [open_fields(LineDataset())] * 2)) == [lines] * 2


@pytest.mark.parametrize("text_field", [["text", "date"], ["text", "price"], "price", "turns.1.value"])
def test_rows_have_the_identities_of_their_parquet_file(tmp_path, text_field):
    turns = [{"value": "question"}, {"value": "answer"}]
    row = {"text": "a", "date": datetime.date(1901, 2, 3), "price": Decimal("3.85"), "turns": turns}
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), path := tmp_path / "rows.parquet")
    (expected,) = read_identities(open_fields(path, text_field))
    assert (
        read_identities(
            open_fields(
                [row | {"turns": np.array(turns)}, row | {"date": np.datetime64("1901-02-03")}], text_field
            )
        )
        == [expected] * 2
    )


@pytest.mark.parametrize(
    "value",
    [
        Decimal("3.80"),
        Decimal("NaN"),
        [Decimal("3.85")],
        datetime.time(1),
        np.datetime64(1, "ns"),
        np.array([1], "timedelta64[ns]"),
    ],
)
def test_value_with_another_spelling_in_json_is_refused(value):
    with pytest.raises(InputError, match="store the original string"):
        read_identities(open_fields([{"text": "a", "value": value}], ["text", "value"]))


def test_dataset_in_the_arrow_format_is_refused():
    class ArrowDataset(LabelledSeries):
        features = SimpleNamespace(arrow_schema=pyarrow.schema({"text": pyarrow.string()}))

    (dataset := ArrowDataset([{"text": "a"}], [0])).format = {"type": "arrow"}
    with pytest.raises(InputError, match=r"with_format\(None\)"):
        open_fields(dataset)
