"""Runs the examples of the integrations' pages as they are written, outside the checkout."""

import gzip
import json
import os
import re
import signal
import socket
import string
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from tests.cluster.commands import wait_until
from tests.integrations.extras import REPOSITORY_PATH, require_modules, require_node_client

PAGE_NAMES = ("integrations.md", "huggingface.md", "lightning.md")
TEXTS = [f"Record number {index}." for index in range(60)]

pytestmark = pytest.mark.timeout(420)


@pytest.fixture(autouse=True)
def prepare_user_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    write_records("corpus.jsonl", TEXTS + TEXTS[:10])
    yield
    if (cluster := ClusterDirectory(tmp_path / "cluster")).config_path.exists():
        stop_cluster(cluster)


def write_records(path, texts):
    Path(path).write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))


def read_code_blocks(heading, *languages):
    pages = "".join((REPOSITORY_PATH / "docs" / name).read_text() for name in PAGE_NAMES)
    section = re.search(rf"^##+ {heading}\n(.*?)(?=^##+ |\Z)", pages, re.DOTALL | re.MULTILINE)[1]
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", section, re.DOTALL | re.MULTILINE)
    return [code for language, code in blocks if language in languages]


def write_section_files(heading):
    """Save the section's files under the names in their first lines."""
    for code in read_code_blocks(heading, "python", "toml"):
        path = Path(code.splitlines()[0].removeprefix("# "))
        path.parent.mkdir(exist_ok=True)
        path.write_text(code)


def run_section(heading):
    write_section_files(heading)
    (script,) = read_code_blocks(heading, "sh")
    return subprocess.run(["bash", "-ec", script], stdout=subprocess.PIPE, text=True, check=True).stdout


def check_trained_model(output, path):
    assert sum(map(int, re.findall(r"accepted=True, .*?record_count=(\d+)", output))) == len(TEXTS)
    initial, trained = map(safetensors.numpy.load_file, ("initial.safetensors", path))
    initial = {name.replace(".default.", "."): tensor for name, tensor in initial.items()}  # As PEFT saves.
    assert initial.keys() == trained.keys()
    assert not any(np.array_equal(initial[name], trained[name]) for name in initial)
    return trained


def create_tiny_model():
    """Save a random GPT-2 under distilgpt2's name: from_pretrained prefers a local directory to the hub."""
    require_modules("torch", "transformers", "accelerate", "peft")
    import tokenizers
    import transformers

    tokens = [*sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet()), "<|endoftext|>"]
    tokenizer = transformers.GPT2Tokenizer({token: index for index, token in enumerate(tokens)}, merges=[])
    config = transformers.GPT2Config(
        vocab_size=len(tokens),
        n_positions=256,
        n_embd=16,
        n_layer=1,
        n_head=1,
        bos_token_id=256,
        eos_token_id=256,
    )
    transformers.set_seed(0)
    transformers.GPT2LMHeadModel(config).save_pretrained("distilbert/distilgpt2")
    tokenizer.save_pretrained("distilbert/distilgpt2")


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def is_port_open(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def test_pytorch_section():
    require_modules("torch")
    check_trained_model(run_section("PyTorch"), "trained.safetensors")


def test_own_loop_section():
    require_modules("torch")
    (code,) = read_code_blocks("Your own loop", "python")
    Path("train_pytorch.py").write_text(code)
    Path("byte_model.py").write_text(read_code_blocks("PyTorch", "python")[0])
    output = subprocess.check_output(["bash", "-ec", *read_code_blocks("PyTorch", "sh")], text=True)
    check_trained_model(output, "trained.safetensors")


def test_several_gpus_section():
    require_modules("torch")
    write_section_files("PyTorch")
    check_trained_model(run_section("Several GPUs"), "trained.safetensors")


def test_lightning_section():
    require_modules("lightning")
    check_trained_model(run_section("Lightning example"), "trained.safetensors")


def test_hugging_face_section():
    create_tiny_model()
    trained = check_trained_model(run_section("Trainer"), "adapter/adapter_model.safetensors")
    assert all("lora_" in name for name in trained)


def test_trl_section():
    require_modules("torch", "transformers", "accelerate", "peft", "trl")
    from tests.integrations.chat_model import create_chat_model, create_tokenizer

    for part in (create_chat_model(), create_tokenizer()):
        part.save_pretrained("HuggingFaceTB/SmolLM2-135M-Instruct")
    question = {"role": "user", "content": "Which record is this?"}
    rows = [{"messages": [question, {"role": "assistant", "content": text}]} for text in TEXTS + TEXTS[:10]]
    Path("chats.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    check_trained_model(run_section("TRL"), "adapter/adapter_model.safetensors")


def write_dictionary(name):
    """Entries of 63 bytes and a line feed start at multiples of 64, so their offsets end in the digit A."""
    Path(f"{name}.dict.dz").write_bytes(
        gzip.compress("".join(f"{name:9}{i:.>54}\n" for i in range(26)).encode())
    )
    Path(f"{name}.index").write_text("".join(f"word\t{digit}A\tBA\n" for digit in string.ascii_uppercase))


def test_distilgpt2_comparison():
    create_tiny_model()
    for name in ("devil", "foldoc", "gcide", "jargon", "vera", "wn"):
        write_dictionary(name)
    command = [sys.executable, REPOSITORY_PATH / "examples" / "distilgpt2" / "compare.py"]
    command += ["--dictionary-directory=.", "--own-record-count=18", "--records-per-update=4"]
    output = subprocess.check_output([*command, "--runs", "initial", "bodega", "fedavg", "centralized"])
    initial, *results = map(json.loads, output.splitlines())
    assert len({result["trained_record_count"] for result in results}) == 1
    assert all(result["held_out_loss"] < initial["held_out_loss"] for result in results)


def test_flower_section():
    require_modules("flwr")
    run_section("Flower")
    write_records("first.jsonl", TEXTS[:40])
    write_records("second.jsonl", TEXTS[20:])
    (console,) = read_code_blocks("Flower", "console")
    ports = {documented_port: find_free_port() for documented_port in ("8000", "9094", "9095")}
    console = re.sub("|".join(ports), lambda match: str(ports[match[0]]), console)
    *start_commands, run_command = (line.removeprefix("$ ") for line in console.splitlines())
    script = "\n".join([*start_commands, "read", f"{run_command} > run.log", "touch finished", "wait"])
    with subprocess.Popen(["bash", "-ec", script], stdin=subprocess.PIPE, start_new_session=True) as shell:
        try:
            wait_until(lambda: is_port_open(ports["8000"]))
            shell.stdin.write(b"\n")
            shell.stdin.flush()
            wait_until(lambda: Path("finished").exists() or shell.poll() is not None, timeout_seconds=300)
        finally:
            os.killpg(shell.pid, signal.SIGTERM)

    expected_counts = np.bincount(np.frombuffer("".join(TEXTS).encode(), np.uint8), minlength=256)
    assert f"Bytes counted: {expected_counts.sum()}\n" in Path("run.log").read_text()
    subprocess.run(["bodega", "model", "export", "cluster", "--output", "trained.safetensors"], check=True)
    np.testing.assert_array_equal(safetensors.numpy.load_file("trained.safetensors")["0"], expected_counts)


def test_node_section():
    require_node_client()
    Path("examples").symlink_to(REPOSITORY_PATH / "examples")
    assert '{"distinct_record_count":60,"trained_record_count":60}' in run_section("Node.js")
