"""What all commands have in common."""

import json

import pytest
import safetensors.numpy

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


def test_init_refuses_a_model_without_tensors(tmp_path):
    safetensors.numpy.save_file({}, tmp_path / "model.safetensors")
    arguments = ["init", tmp_path / "cluster", "--model", tmp_path / "model.safetensors"]
    assert "no tensor" in run_command(*arguments, expected_exit_code=2).stderr
