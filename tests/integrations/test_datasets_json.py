# ruff: noqa: E402
"""A Dataset's JSON columns have the tags of the JSON Lines file that it was loaded from."""

import numpy as np
import pytest

from bodega.client.sources.options import RecipeFields
from bodega.protocol.errors import InputError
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


@pytest.mark.parametrize(
    "wrap_dataset",
    [list, lambda dataset: dataset.with_transform(dict), lambda dataset: ConcatDataset([list(dataset)])],
)
def test_copied_rows_with_a_changed_number_are_refused(tmp_path, wrap_dataset):
    rows = [{"messages": [{"role": "user", "arguments": {f"limit_{n}": n}}]} for n in (0.5, 0.7)]
    (path := tmp_path / "rows.jsonl").write_bytes(encode_lines(rows))
    source = wrap_dataset(datasets.Dataset.from_json(str(path), cache_dir=str(tmp_path)))
    with pytest.raises(InputError, match=r":2: the number 0.7000000000000001 .* of 0.7 in"):
        read_identities(source, text_field="messages", skip_invalid=True)


@pytest.mark.parametrize("wrap_dataset", [list, lambda dataset: Subset(dataset, [0])])
@pytest.mark.parametrize("text_field", ["scores", ["text", "score"]])
def test_float32_behind_a_wrapper_is_refused(wrap_dataset, text_field):
    number = np.float32([3.8])
    dataset = datasets.Dataset.from_dict({"text": ["a"], "score": number, "scores": [number]})
    with pytest.raises(InputError, match=r"the number 3.799999952316284 .* of 3.8 in"):
        read_identities(wrap_dataset(dataset), text_field=text_field)


def test_computed_numbers_and_explicit_casts_are_accepted():
    values = [
        np.float64(np.float32(3.8)),
        0.7,
        2**-20,
        1e300 / 3,
        *np.random.default_rng(0).standard_normal(20_000).tolist(),
    ]
    assert read_identities([{"text": {"values": values, "note": "0.7000000000000001"}}])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K585: it may be a computed value")
def test_long_float32_in_copied_rows_is_refused():
    dataset = datasets.Dataset.from_dict({"scores": [np.float32([3.812345])]})
    with pytest.raises(InputError):
        read_identities(list(dataset), text_field="scores")
