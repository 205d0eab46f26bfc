"""The rules of a record's identity that depend on the run's identity version and recipe."""

import datetime
import json

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources.options import RecipeFields, SourceOptions
from bodega.client.sources.records import ScanProgress, SourcePosition
from bodega.client.sources.sequence_source import Texts
from bodega.client.sources.source import open_source
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import EXACT_IDENTITY_VERSION, IDENTITY_VERSION, Normalization
from tests.sources.test_misread_structure import CHATS, encode_lines, encode_table

CHAT_RECIPE = RecipeFields(("messages",), is_training=True)
MARKED_ROWS = [{"text": text, "note": "\ufeffn"} for text in ("a", "\ufeffb", "\ufeff\ufeff c", "d\ufeff")]


def read_identities(source, identity_version=IDENTITY_VERSION, normalization=Normalization.LINES, **options):
    records = open_source(source, SourceOptions(**options), normalization, identity_version=identity_version)
    return [text for block in records.iter_blocks(SourcePosition(), ScanProgress()) for text in block.texts]


@pytest.fixture(params=["sequence", "jsonl"])
def create_source(request, tmp_path):
    def write_rows(rows):
        (path := tmp_path / "rows.jsonl").write_bytes(encode_lines(rows))
        return path

    return list if request.param == "sequence" else write_rows


@pytest.fixture
def marked_table_path(tmp_path):
    (path := tmp_path / "a.csv").write_bytes(encode_table([("text", "note"), *map(dict.values, MARKED_ROWS)]))
    return path


@pytest.mark.parametrize("normalization", [name for name in Normalization if name != Normalization.PASSAGES])
@pytest.mark.parametrize("text_field", ["text", ["note", "text"]])
def test_leading_mark_does_not_affect_a_tag(create_source, marked_table_path, normalization, text_field):
    options = {"normalization": normalization, "text_field": text_field}
    expected = read_identities(
        [{"text": text, "note": "n"} for text in ("a", "b", " c", "d\ufeff")], **options
    )
    assert read_identities(marked_table_path, **options) == expected
    assert read_identities(create_source(MARKED_ROWS), **options) == expected
    assert "d\ufeff".encode() in expected[-1]


@pytest.mark.parametrize("text_field", ["text", ["note", "text"]])
def test_exact_run_keeps_a_leading_mark(create_source, marked_table_path, text_field):
    rows = [{"text": text, "note": "n"} for text in ("a", "\ufeffa", "\ufeff\ufeffa")]
    rules = (EXACT_IDENTITY_VERSION, Normalization.EXACT)
    assert len(set(read_identities(create_source(rows), *rules, text_field=text_field))) == len(rows)
    with pytest.raises(InputError, match=r"a\.csv:3: the record follows U\+FEFF.*--format csv"):
        read_identities(marked_table_path, *rules, text_field=text_field)


def test_existing_run_keeps_its_tags_and_refuses_a_marked_row(create_source, marked_table_path):
    assert read_identities(create_source(MARKED_ROWS), 3) == [row["text"].encode() for row in MARKED_ROWS]
    with pytest.raises(InputError, match=r"a\.csv:3: the record follows U\+FEFF.*--format csv"):
        read_identities(marked_table_path, 3)
    assert read_identities(marked_table_path, 3, format="csv") == [b"a", b"b", b"c", "d\ufeff".encode()]
    assert read_identities(marked_table_path, 3, text_field="note") == ["\ufeffn".encode()] * 4


def test_template_variables_are_tagged_in_any_representation(create_source, tmp_path):
    tools = [{"name": "find"}]
    groups = [
        [{}, {"tools": None}, {"tools": []}, {"tools": "", "chat_template_kwargs": "{}"}],
        [{"tools": tools}, {"tools": json.dumps(tools)}, {"chat_template_kwargs": {"tools": tools}}],
        [{"tools": [{"name": "lend"}]}],
        [{"chat_template_kwargs": {"enable_thinking": False}}],
    ]
    rows = [{"messages": CHATS[0], **columns} for group in groups for columns in group]
    identities = read_identities(create_source(rows), text_field="messages", recipe=CHAT_RECIPE)
    assert list(map(identities.index, identities)) == [0, 0, 0, 0, 4, 4, 4, 7, 8]
    assert set(read_identities(create_source(rows), text_field="messages")) == {identities[0]}

    table = pyarrow.table({"messages": CHATS[:1], "tools": [[{"name": "find", "strict": None}]]})
    pyarrow.parquet.write_table(table, path := tmp_path / "a.parquet")
    assert read_identities(path, text_field="messages", recipe=CHAT_RECIPE) == [identities[4]]


def test_template_variables_in_parquet_are_converted_and_checked_like_selected_fields(tmp_path):
    options, path = {"text_field": "messages", "recipe": CHAT_RECIPE}, tmp_path / "a.parquet"
    map_type = pyarrow.list_(pyarrow.map_(pyarrow.string(), pyarrow.string()))
    tools = pyarrow.array([[[("name", "find")]]], map_type)
    pyarrow.parquet.write_table(pyarrow.table({"messages": CHATS[:1], "tools": tools}), path)
    expected = read_identities([{"messages": CHATS[0], "tools": [{"name": "find"}]}], **options)
    assert read_identities(path, **options) == expected

    variables = [{"today": datetime.datetime(2031, 5, 6)}]
    table = pyarrow.table({"messages": CHATS[:1], "note": ["a"], "chat_template_kwargs": variables})
    pyarrow.parquet.write_table(table, path)
    with pytest.raises(InputError, match=r"timestamp.*chat_template_kwargs"):
        read_identities(path, **options)
    assert read_identities(path, 3, **options)  # The variables are not tagged in any of these three cases.
    assert read_identities(path, text_field="messages")
    assert read_identities(path, text_field="note", recipe=RecipeFields(("note",))) == [b"a"]


def test_a_batch_has_the_selected_text_without_its_tools():
    rows = [{"messages": CHATS[0], "tools": [{"name": "find"}]}]
    source = open_source(rows, SourceOptions("messages", recipe=CHAT_RECIPE), Normalization.EXACT)
    (block,) = source.iter_blocks(SourcePosition(), ScanProgress())
    assert json.loads(source.read_batch(block.entries, -1, np.zeros(1)).texts[0]) == CHATS[0]


def test_existing_run_keeps_its_tags_and_refuses_a_chat_that_it_would_skip(create_source):
    rows = [{"messages": chat, "tools": [{"name": "find"}]} for chat in [*CHATS, CHATS[0]]]
    options = {"identity_version": 3, "text_field": "messages"}
    expected = read_identities(rows, **options)
    assert read_identities(create_source(rows), recipe=CHAT_RECIPE, **options) == expected
    rows[-1]["tools"] = None
    with pytest.raises(InputError, match=":4: an earlier record has the same messages"):
        read_identities(create_source(rows), recipe=CHAT_RECIPE, **options)
    assert read_identities(create_source(rows), recipe=RecipeFields(("messages",)), **options) == expected


@pytest.mark.parametrize("step", [1, -1])
def test_existing_run_refuses_a_chat_that_differs_only_by_having_tools(create_source, step):
    options = {"identity_version": 3, "text_field": "messages", "recipe": CHAT_RECIPE}
    rows = [{"messages": CHATS[0]}, {"messages": CHATS[0], "tools": [{"name": "find"}]}][::step]
    with pytest.raises(InputError, match=":2: an earlier record has the same messages"):
        read_identities(create_source(rows), **options)
    assert len(read_identities(create_source(rows), skip_invalid=True, **options)) == 1
    plain_rows = [{"messages": CHATS[1]}, {"messages": CHATS[1], "tools": []}]
    assert len(read_identities(create_source([*plain_rows, rows[0], rows[0], *plain_rows]), **options)) == 6


@pytest.mark.parametrize(
    ("recipe_paths", "row", "text_field", "message"),
    [
        (("messages",), {"messages": CHATS[0], "text": "a"}, "text", "other values"),
        (("messages",), {"messages": CHATS[0], "short": CHATS[0][:1]}, "short", "other values"),
        (("messages",), {"text": "a"}, "text", "another form"),
        (("text",), {"messages": CHATS[0]}, "messages", "another form"),
        (("ask", "reply"), {"text": "a"}, "text", "another form"),
        (("ask", "reply"), {"ask": "a", "reply": "b", "id": "c"}, ["id", "reply"], "other values"),
        (("messages",), {"chat": CHATS[0], "messages": 2}, "chat", None),
        (("messages",), {"chat": CHATS[0], "messages": CHATS[0]}, "chat", None),
        (("text",), {"Text": "a"}, "TEXT", None),
        (("body",), {"text": "a"}, "text", None),
        (("ask", "reply"), {"ask": "a", "answer": "b"}, ["ask", "answer"], None),
    ],
)
def test_training_accepts_only_other_names_for_the_recipe_fields(
    create_source, recipe_paths, row, text_field, message
):
    source, recipe = create_source([row]), RecipeFields(recipe_paths, is_training=True)
    expected = read_identities(source, text_field=text_field, recipe=RecipeFields(recipe_paths))
    if message is None:
        assert read_identities(source, text_field=text_field, recipe=recipe) == expected
    else:
        with pytest.raises(InputError, match=message):
            read_identities(source, text_field=text_field, recipe=recipe)


def test_plain_text_is_trained_under_any_recipe(tmp_path):
    (path := tmp_path / "a.txt").write_text("a\n")
    for source in (path, Texts(["a"])):
        assert read_identities(source, recipe=CHAT_RECIPE) == [b"a"]


@pytest.mark.parametrize("identity_version", [3, IDENTITY_VERSION])
@pytest.mark.parametrize("value", [CHATS[1], [{"from": "human", "value": "Hi"}], {"messages": CHATS[1]}])
def test_a_query_refuses_a_serialized_chat_that_the_recipe_cannot_train(
    create_source, value, identity_version
):
    source = create_source([{"messages": CHATS[0]}, {"messages": json.dumps(value)}])
    with pytest.raises(InputError, match=r":2: .*messages as a string"):
        read_identities(source, identity_version, text_field="messages", recipe=RecipeFields(("messages",)))
    assert read_identities(create_source([{"text": json.dumps(value)}]), recipe=RecipeFields(("text",)))


@pytest.mark.parametrize("serialize", [json.dumps, str])
@pytest.mark.parametrize("is_file", [False, True])
def test_a_query_refuses_a_serialized_chat_in_a_source_without_fields(tmp_path, is_file, serialize):
    texts = ["A plain text.", serialize(CHATS[1])]
    (path := tmp_path / "withdrawn.txt").write_text("\n".join(texts))
    source = path if is_file else Texts(texts)
    with pytest.raises(InputError, match=r":2: .*messages as a string"):
        read_identities(source, recipe=(recipe := RecipeFields(("messages",))))
    assert read_identities(source, skip_invalid=True, recipe=recipe) == [b"A plain text."]
    assert len(read_identities(source, recipe=RecipeFields(("text",)))) == 2


@pytest.mark.parametrize("is_training", [False, True])
@pytest.mark.parametrize("text_field", ["messages", "Messages"])
def test_string_in_the_field_messages_is_invalid(create_source, text_field, is_training):
    source = create_source([{"messages": CHATS[0]}, {"messages": format_like_dataset_csv(CHATS[1])}])
    with pytest.raises(InputError, match=r":2: .*messages as a string"):
        read_identities(source, text_field=text_field, recipe=RecipeFields(("messages",), is_training))
    assert len(read_identities(source, text_field=text_field, recipe=RecipeFields(("text",)))) == 2


def test_chats_from_a_dataset_csv_are_invalid_as_prompt_and_completion():
    row = dict.fromkeys(paths := ("prompt", "completion"), format_like_dataset_csv(CHATS[1]))
    with pytest.raises(InputError):
        read_identities([row], text_field=paths, recipe=RecipeFields(paths, is_training=True))


def format_like_dataset_csv(chat):
    return str(np.array(list(map(json.dumps, chat)), object))


def test_training_refuses_a_plain_text_in_the_field_messages():
    with pytest.raises(InputError, match=r"messages as a string.*bodega\.Texts"):
        read_identities([{"messages": "Dear reader"}], text_field="messages", recipe=CHAT_RECIPE)


@pytest.mark.parametrize("message", [{"from": "human", "value": "Hi"}, {"speaker": "A", "content": "Hi"}])
@pytest.mark.parametrize("field", ["messages", "conversations"])
def test_a_query_needs_a_confirmation_for_messages_without_a_role(create_source, field, message):
    source = create_source([{field: [message]}])
    with pytest.raises(InputError, match=r"without a role.*--allow-other-fields"):
        read_identities(source, text_field=field, recipe=RecipeFields(("messages",)))
    recipe = RecipeFields((field,), allows_serialized_messages=True)
    assert read_identities(source, text_field=field, recipe=recipe) == read_identities(
        source, text_field=field
    )


@pytest.mark.parametrize(
    "row",
    [
        {"messages": "Dear reader"},  # Release 0.5.0 trains it. A custom `split_row` can train the others.
        {"messages": "[Draft] {name}"},
        {"text": {"body": "a"}},
        {"prompt": "2 + 2", "completion": 4},
        {"prompt": CHATS[0], "completion": "b"},
        {"prompt": ["a"], "completion": "b"},
    ],
)
def test_a_query_accepts_any_form_without_serialized_messages(create_source, row):
    source, paths = create_source([row]), tuple(row)
    expected = read_identities(source, text_field=paths)
    assert read_identities(source, text_field=paths, recipe=RecipeFields(paths)) == expected


@pytest.mark.parametrize(
    "serialize",
    [
        json.dumps,
        format_like_dataset_csv,
        lambda chat: list(map(json.dumps, chat)),
        lambda chat: json.dumps(list(map(json.dumps, chat))),
    ],
)
@pytest.mark.parametrize("paths", [("messages",), ("chat",), ("prompt", "completion")])
def test_a_query_of_serialized_messages_needs_confirmation(create_source, paths, serialize):
    source = create_source([dict.fromkeys(paths, CHATS[0]), dict.fromkeys(paths, serialize(CHATS[1]))])
    options = {"text_field": paths, "recipe": RecipeFields(paths)}
    with pytest.raises(InputError, match=r":2: .*messages as .*--allow-other-fields"):
        read_identities(source, **options)
    expected = read_identities(source, text_field=paths)
    assert read_identities(source, skip_invalid=True, **options) == expected[:1]
    recipe = RecipeFields(paths, allows_serialized_messages=True)
    assert read_identities(source, text_field=paths, recipe=recipe) == expected


def test_a_confirmed_query_accepts_a_serialized_chat_in_a_source_without_fields():
    recipe = RecipeFields(("messages",), allows_serialized_messages=True)
    assert read_identities(Texts([text := json.dumps(CHATS[0])]), recipe=recipe) == [text.encode()]
