"""What all commands have in common."""

import json

import click
import pytest
import safetensors.numpy

from bodega.cli.main import main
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


def test_demo_takes_the_options_that_its_errors_suggest(tmp_path):
    (tmp_path / "records").write_text("body\nfirst\n")
    assert "pass --format" in run_command("demo", tmp_path / "records", expected_exit_code=2).stderr
    result = run_command("demo", tmp_path / "records", "--format", "csv", expected_exit_code=2)
    assert "--text-field" in result.stderr


@pytest.mark.parametrize("name", main.list_commands(click.Context(main)))
def test_each_listed_command_loads(name):
    assert f"\n  {name} " in run_command("--help").stdout
    assert f"bodega {name} " in run_command(name, "--help").stdout
