"""Column types that have lost a value's spelling."""

import datetime

import pyarrow
import pyarrow.parquet
import pytest

from bodega.protocol.errors import InputError
from tests.sources.test_formats import encode_table, read_texts


@pytest.mark.parametrize(
    ("column", "spelling"),
    [
        (pyarrow.array([0.5, 3.8], pyarrow.float32()), "3.799999952316284"),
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
