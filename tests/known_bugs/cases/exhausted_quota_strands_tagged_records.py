"""Once the key quota is exhausted, each run trains only one task of the records that are already tagged.

Trigger: a source of 200,000 records and a quota of 60,000 evaluations on each of two key nodes.

Result: tagging runs ahead of training, and its refusal ends the run at once. Each rerun ends the same way
after one task, so the quota is spent on records that stay untrained. `--control` reruns with the source
cut to its first 30,000 records, which trains them without any evaluation.
"""

from pathlib import Path

from harness import IS_CONTROL, add_member, get_status, run_bodega, run_case, write_corpus


def check_promise():
    run_bodega("init", "cluster")
    for path in Path("cluster/nodes").glob("key-*/node.toml"):
        path.write_text(path.read_text() + "\n[settings.key_service]\nmax_evaluations_per_member = 60000\n")
    run_bodega("up", "cluster", "--detach")
    paths = [
        write_corpus("first.jsonl", map(str, range(30_000))),
        write_corpus("second.jsonl", map(str, range(30_000, 200_000))),
    ]
    arguments = [
        "--credentials",
        add_member("library"),
        "--state-directory",
        "state",
        "--delay-seconds-per-record",
        0.001,
    ]
    for run_index in range(3):
        result = run_bodega(
            "train", *arguments, *(paths[:1] if IS_CONTROL and run_index else paths), check=False
        )
        print(
            f"exit code {result.returncode}, {get_status()['done_tag_count']} "
            f"done: {result.stderr.splitlines()[-1:]}"
        )
    if (done_count := get_status()["done_tag_count"]) < 25_000:
        return f"after three runs {done_count} records are done, although the first 30,000 are tagged"
    return None


run_case(check_promise)
