"""`audit` of a running cluster passes although every copy of the ledger's log is corrupted.

Trigger: 16 bytes are overwritten in a log segment of each ledger replica (`--one`: of one replica).

Result: the audit passes. The next start finds the damage; with all three replicas, the ledger never
serves again.

Control: no file is changed.
"""

import sys
from pathlib import Path

from harness import IS_CONTROL, add_member, run_bodega, run_case, start_cluster, write_corpus


def check_promise():
    start_cluster("--registry-processes", 1)
    corpus = write_corpus("corpus.jsonl", map(str, range(3000)))
    run_bodega(
        "train",
        "--credentials",
        add_member("library"),
        corpus,
        "--state-directory",
        "state",
        "--records-per-update",
        100,
    )
    directories = sorted(Path("cluster/nodes").glob("*/data/*/groups/ledger/log"))
    for directory in [] if IS_CONTROL else directories[: 1 if "--one" in sys.argv else 3]:
        path = max(directory.glob("*.segment"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
        with path.open("r+b") as file:
            file.seek(len(file.read().rstrip(b"\0")) // 3)
            file.write(b"\xa5" * 16)
    if run_bodega("audit", "cluster", check=False).returncode:
        return None
    run_bodega("down", "cluster")
    if "--one" in sys.argv:
        result = run_bodega("audit", "cluster", check=False)
    else:
        result = run_bodega("up", "cluster", "--detach", "--timeout-seconds", 40, check=False)
    if result.returncode:
        return f"the audit passed, and after `down`: {(result.stdout + result.stderr)[:700]}"
    return None


run_case(check_promise)
