# ruff: noqa: E402
"""A Dataset's JSON columns have the tags of the JSON Lines file that it was loaded from."""

import pytest

from bodega.client.sources.options import RecipeFields
from tests.integrations.extras import require_modules
from tests.sources.test_misread_structure import encode_lines
from tests.sources.test_run_identity import read_identities

require_modules("datasets", "torch")

import datasets
from torch.utils.data import ConcatDataset, Subset


@pytest.mark.parametrize("column", ["messages", "tools"])
@pytest.mark.parametrize(
    "format_options",
    [
        {},
        {"columns": ["id"], "output_all_columns": True},
        {"type": "torch", "columns": ["id"], "output_all_columns": True},
        {"type": "numpy"},
    ],
)
def test_numbers_in_a_json_column_are_parsed_exactly(tmp_path, column, format_options):
    rows = [{"messages": [{"role": "user", "content": str(index)}], "tools": [{}]} for index in range(3)]
    for index, row in enumerate(rows):
        row["id"] = index
        row[column][0]["arguments"] = {f"limit_{index}": 0.3}
    (path := tmp_path / "rows.jsonl").write_bytes(encode_lines(rows))
    dataset = datasets.Dataset.from_json(str(path), cache_dir=str(tmp_path)).select([2, 0])
    dataset.set_format(**format_options)
    options = {"text_field": "messages", "recipe": RecipeFields(("messages",))}
    expected = read_identities(path, **options)
    assert read_identities(dataset, **options) == [expected[2], expected[0]]
    assert read_identities(dataset, 3, **options) == read_identities(list(dataset), 3, **options)


@pytest.mark.parametrize(
    ("wrap_dataset", "indexes"),
    [
        pytest.param(lambda dataset: Subset(Subset(dataset, [2, 0, 1]), [-1, 0]), [1, 2], id="subset"),
        pytest.param(
            lambda dataset: Subset(ConcatDataset([Subset(dataset, [1]), [], dataset]), [-1, 0, 1]),
            [2, 1, 0],
            id="concatenation",
        ),
        pytest.param(
            list,
            [0, 1, 2],
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K585: a copy has no schema"),
        ),
    ],
)
def test_numbers_are_parsed_exactly_behind_a_wrapper(tmp_path, wrap_dataset, indexes):
    rows = [{"messages": [{"role": "user", "arguments": {f"limit_{index}": 0.3}}]} for index in range(3)]
    (path := tmp_path / "rows.jsonl").write_bytes(encode_lines(rows))
    source = wrap_dataset(datasets.Dataset.from_json(str(path), cache_dir=str(tmp_path)))
    expected = read_identities(path, text_field="messages")
    assert read_identities(source, text_field="messages") == [expected[index] for index in indexes]
    copied_rows = [source[index] for index in range(len(source))]
    assert read_identities(source, 3, text_field="messages") == read_identities(
        copied_rows, 3, text_field="messages"
    )
