"""The member guide's examples run as written."""

import re
import shlex
import sys
import types
from pathlib import Path

from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from tests.client.real_processes import expect_trained_once
from tests.cluster.commands import run_command

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "member-guide.md"


def load_example(index, cluster):
    """Return the code of the guide's Python block `index`, and the globals that it assumes."""
    seed = cluster.read_operator_credentials().fake_trainer_seed

    def train_step(weights, texts):
        weights[FAKE_TENSOR_NAME] += compute_fake_delta(seed, texts)[FAKE_TENSOR_NAME]

    return re.findall(r"```python\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)[index], {
        "train_step": train_step
    }


def test_trainer_example(cluster, create_member, monkeypatch):
    credentials, data = create_member("member", range(200))
    code, names = load_example(0, cluster)
    exec(code, names)
    monkeypatch.setitem(sys.modules, "my_trainer", types.SimpleNamespace(**names))
    with expect_trained_once(cluster, data):
        run_command(
            "train",
            "--credentials",
            credentials,
            data,
            "--trainer",
            "my_trainer:train",
            "--records-per-update",
            64,
        )


def test_client_example(cluster, create_member, monkeypatch, tmp_path):
    data = create_member("member", range(200))[1].rename(tmp_path / "corpus.jsonl")
    monkeypatch.chdir(tmp_path)
    with expect_trained_once(cluster, data):
        exec(*load_example(1, cluster))


def test_shell_examples(cluster, create_member, monkeypatch, tmp_path):
    data = create_member("member", range(200))[1].rename(tmp_path / "corpus.jsonl")
    monkeypatch.chdir(tmp_path)
    code, names = load_example(0, cluster)
    exec(code, names)
    monkeypatch.setitem(sys.modules, "my_trainer", types.SimpleNamespace(**names))
    script = "".join(re.findall(r"```sh\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL))
    commands = [shlex.split(line, comments=True) for line in script.splitlines()]
    assert {command[0] for command in commands} == {"bodega"}
    with expect_trained_once(cluster, data):
        output = "".join(run_command(*command[1:]).stdout for command in commands)
    assert "200 unique" in output
    assert f"{data}:200\tdone" in output
    assert "unclaimed" in output
