"""Column types that have lost a value's spelling."""

import datetime
from decimal import Decimal
from types import SimpleNamespace

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.test_formats import encode_table, read_texts


@pytest.mark.parametrize(
    ("column", "spelling"),
    [
        (pyarrow.array([0.5, 3.8], pyarrow.float32()), "3.799999952316284"),
        (pyarrow.array(np.array([0.5, 3.8], np.float16)), "3.80078125"),
        (pyarrow.array([[0.5], [None, 3.8]], pyarrow.list_(pyarrow.float32())), "3.799999952316284"),
        (pyarrow.array([None, {"a": 3.8}], pyarrow.map_("string", pyarrow.float32())), "3.799999952316284"),
        (pyarrow.array([None, datetime.time(20, 17)]), "20:17:00.000000"),
        (pyarrow.array([None, datetime.timedelta(seconds=2)]), "2000000"),
        (pyarrow.array([None, Decimal("3.80")]), "3.80"),
        (pyarrow.array([None, datetime.date(1969, 7, 20)]).cast("timestamp[ms]"), "1969-07-20 00:00:00.000"),
    ],
)
def test_a_selected_value_without_its_spelling_needs_a_declared_format(tmp_path, column, spelling):
    nested = pyarrow.StructArray.from_arrays([["a", "b"], column, [None, None]], ["body", "value", "absent"])
    table = pyarrow.table({"text": ["a", "b"], "value": column, "nested": nested})
    path, data = tmp_path / "a.parquet", encode_table(pyarrow.parquet.ParquetWriter, table)
    for text_field in (["text", "value"], "nested"):
        with pytest.raises(InputError, match=r":2: text_field selects a timestamp.*--format parquet"):
            read_texts(path, data, text_field=text_field, skip_invalid=True)
        assert spelling in read_texts(path, data, text_field=text_field, format="parquet")[1]
    for text_field in ("text", "nested.body"):
        assert read_texts(path, data, text_field=text_field) == ["a", "b"]


def test_values_with_one_spelling_equal_their_json_form(tmp_path):
    row = {"price": Decimal("3.85"), "id": Decimal(10**20 + 1), "day": datetime.date(1969, 7, 20)}
    json_row = {"price": 3.85, "id": 10**20 + 1, "day": "1969-07-20"}
    data = encode_table(pyarrow.parquet.ParquetWriter, pyarrow.Table.from_pylist([row]))
    expected = list(iter_texts([json_row], SourceOptions(list(row))))
    assert read_texts(tmp_path / "a.parquet", data, text_field=list(row)) == expected


class Dataset(list):
    """Has the attributes by which a Hugging Face dataset declares its column types."""

    def __init__(self, columns):
        table = pyarrow.table(columns)
        super().__init__(table.to_pylist())
        self.features, self.format = SimpleNamespace(arrow_schema=table.schema), {"type": None}


def create_rows(columns):
    return [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]


@pytest.mark.parametrize("create_source", [Dataset, create_rows])
def test_an_inexact_float32_in_a_sequence_needs_a_cast(create_source):
    columns = {"text": ["a", "b"], "score": np.array([0.5, 3.8], np.float32)}
    options = SourceOptions(["text", "score"], skip_invalid=True)
    with pytest.raises(InputError, match=r">:2: text_field selects.*cast the values to float64"):
        list(iter_texts(create_source(columns), options))
    assert list(iter_texts(create_source(columns))) == ["a", "b"]
    columns["score"] = columns["score"].astype(np.float64)
    assert list(iter_texts(create_source(columns), options)) == ['["a","0.5"]', '["b","3.799999952316284"]']
