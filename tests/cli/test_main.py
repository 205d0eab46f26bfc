"""What all commands have in common."""

import json

import pytest

from tests.cluster.commands import run_command


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["status", "missing"], "not a cluster directory"),
        (["member", "list", "missing"], "not a cluster directory"),
        (["train", "--credentials", "missing.toml", "corpus.jsonl"], "cannot read missing.toml"),
        (["train", "corpus.jsonl"], "--credentials"),
    ],
)
def test_failure_with_json_prints_one_json_value(arguments, expected_message):
    result = run_command(*arguments, "--json", expected_exit_code=2)
    assert expected_message in json.loads(result.stdout)["error"]
    assert expected_message in result.stderr
    assert run_command(*arguments, expected_exit_code=2).stdout == ""
