"""Structured records and changing files, through the command and the public API."""

import json

import pytest

import bodega
from bodega.client.opening import load_credentials
from bodega.protocol.run.manifest import IDENTITY_VERSION
from tests.cluster.commands import run_command


def test_train_and_lookup_identify_a_record_by_several_fields(create_member, tmp_path):
    credentials, data = create_member("pairs", [])
    pairs = [(tmp_path.name, "yes\r\n"), (tmp_path.name, "yes"), (tmp_path.name, "no"), ("other", "no")]
    data.write_text("".join(json.dumps({"a": answer, "q": question}) + "\n" for question, answer in pairs))
    fields = ["--text-field", "q", "--text-field", "a"]
    summary = json.loads(run_command("train", "--credentials", credentials, data, *fields, "--json").stdout)
    assert (summary["record_count"], summary["trained_record_count"]) == (4, 3)
    records = [json.dumps([tmp_path.name, answer]) for answer in (" yes", "maybe")]
    result = run_command("lookup", "--credentials", credentials, "--structured", *records, "--json")
    assert [row["state"] for row in json.loads(result.stdout)] == ["done", "unclaimed"]


def test_no_batch_has_a_record_that_was_withdrawn_during_the_task(create_member):
    credentials, data = create_member("withdrawing", range(400))
    with bodega.Client(credentials, data) as client:
        batches = next(client.iter_tasks()).iter_batches(batch_size=1)
        next(batches)
        next(batches)  # The first read is one batch, and the second reads ahead.
        data.with_suffix(".new").write_text("")
        data.with_suffix(".new").replace(data)
        with pytest.raises(bodega.InputError, match="has changed"):
            next(batches)


def test_closing_names_a_file_that_was_added(create_member, tmp_path, caplog):
    credentials, _ = create_member("adding", range(3))
    with bodega.Client(credentials, tmp_path / "*.jsonl"):
        (tmp_path / "late.jsonl").write_text('{"text": "late"}\n')
    assert "late.jsonl" in caplog.text


def test_lookup_takes_records_as_their_files_have_them(create_member, tmp_path):
    credentials, data = create_member("typed", [])
    rows = [{"q": tmp_path.name, "a": answer} for answer in (42, 0.5, True, None)]
    data.write_text("".join(json.dumps(row) + "\n" for row in rows))
    (letter := tmp_path / "letter.txt").write_text(f"Dear {tmp_path.name}\n", "utf-8-sig")
    fields = ["--text-field", "q", "--text-field", "a"]
    run_command("train", "--credentials", credentials, data, *fields)
    run_command("train", "--credentials", credentials, letter, "--format", "text-file")

    def look_up_states(*arguments):
        result = run_command("lookup", "--credentials", credentials, "--json", *arguments)
        return {row["state"] for row in json.loads(result.stdout)}

    assert look_up_states("--structured", *(json.dumps(list(row.values())) for row in rows)) == {"done"}
    assert look_up_states(letter.read_text("utf-8")) == {"done"}
    assert look_up_states(*fields, *map(json.dumps, rows)) == {"done"}
    assert look_up_states("--text-field", "q", json.dumps({"q": [tmp_path.name, 42]})) == {"unclaimed"}


def test_a_new_run_has_the_current_identity_version(create_member):
    credentials, _ = create_member("versioned", [])
    assert load_credentials(credentials).manifest.tags.identity_version == IDENTITY_VERSION


@pytest.mark.parametrize("change", ["append", "add file", "copy"])
def test_run_is_incomplete_if_records_were_added_meanwhile(create_member, tmp_path, change):
    credentials, _ = create_member("growing", [])
    (directory := tmp_path / "corpus").mkdir()
    (path := directory / "first.txt").write_text(text := f"{tmp_path} first\n")
    with bodega.Client(credentials, directory) as client:
        for task in client.iter_tasks():
            list(task.iter_batches())
            if change == "add file":
                (directory / "second.txt").write_text("second\n")
            else:
                path.write_text(text + ("second\n" if change == "append" else ""))
            assert task.submit(weights=task.load_model(), allow_unchanged=True).accepted
            assert client.get_statistics().is_complete == (change == "copy")
    assert client.get_statistics().is_complete == (change == "copy")
    assert json.loads(run_command("train", "--credentials", credentials, directory, "--json").stdout)[
        "is_complete"
    ]


def test_run_is_incomplete_if_a_list_grows_before_the_client_closes(create_member):
    rows = ["the first text of a growing list"]
    with bodega.Client(create_member("growing list", [])[0], bodega.Texts(rows)) as client:
        for task in client.iter_tasks():
            list(task.iter_batches())
            task.submit(weights=task.load_model(), allow_unchanged=True)
        assert client.get_statistics().is_complete
        rows.append("late")
    assert not client.get_statistics().is_complete
