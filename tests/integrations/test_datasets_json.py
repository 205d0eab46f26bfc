# ruff: noqa: E402
"""A Dataset's JSON columns have the tags of the JSON Lines file that it was loaded from."""

import pytest

from bodega.client.sources.options import RecipeFields
from tests.integrations.extras import require_modules
from tests.sources.test_misread_structure import encode_lines
from tests.sources.test_run_identity import read_identities

require_modules("datasets", "torch")

import datasets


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
