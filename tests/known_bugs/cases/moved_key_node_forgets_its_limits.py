"""Replacing a key node at another address (`node add`, `node remove`) must keep its limits (X15, X17)."""

import os
from pathlib import Path

from deployment import deploy_nodes, describe_machine, stop_nodes, wait_until_healthy, write_machines_file
from harness import IS_CONTROL, add_member, run_bodega, run_case, write_corpus


def train_records(record_count):
    corpus = write_corpus("corpus.jsonl", [os.urandom(8).hex() for _ in range(record_count)])
    return (
        run_bodega(
            "train", "--credentials", "m.toml", "--state-directory", "state", corpus, check=False
        ).returncode
        == 0
    )


def check_promise():
    run_bodega("init", "cluster", "--machines", write_machines_file())
    run_bodega("key", "export", "cluster", "--output", "tag.key")
    path = Path("cluster/nodes/key-1/node.toml")
    path.write_text(path.read_text() + "\n[settings.key_service]\nmax_total_evaluations = 3000\n")
    deploy_nodes()
    wait_until_healthy()
    add_member("m")
    assert not all(train_records(1400) for _ in range(4))
    if not IS_CONTROL:
        Path("new.toml").write_text(f"machines = [\n{describe_machine('key-2', 31, ['key-service'])}]\n")
        print(run_bodega("node", "add", "cluster", "--machines", "new.toml").stderr)
        if Path("cluster/nodes/key-2/usage-import-required").exists():
            return None
        run_bodega("key", "install", "tag.key", "cluster/nodes/key-2")
        deploy_nodes()
        wait_until_healthy()
        print(run_bodega("node", "remove", "cluster", "key-1").stderr)
        stop_nodes("key-1")
    if train_records(20_000):
        return "a member that had exhausted max_total_evaluations=3000 tagged 20,000 more records"
    return None


run_case(check_promise)
