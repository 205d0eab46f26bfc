"""Shared by the cases: a real cluster, driven through its command line, in a network namespace of its own.

A case exits with 1 while its bug exists, with 0 when the promise holds, and with 3 if the case itself
broke. `--control` leaves the trigger out and must exit with 0. `KEEP=1` keeps the working directory.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BODEGA = [sys.executable, "-m", "bodega"]
IS_CONTROL = "--control" in sys.argv


def run_case(check_promise):
    """Run `check_promise`, which returns a description of the violation or None, and exit."""
    if "BODEGA_CASE_DIRECTORY" not in os.environ:
        # The namespaces give the case its own ports, mounts and pids, so no process outlives it.
        directory = tempfile.mkdtemp(prefix="bodega-case-")
        unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        script = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 3; "$@"; exit $?'
        command = [
            *unshare,
            "bash",
            "-c",
            script,
            "case",
            sys.executable,
            os.path.abspath(sys.argv[0]),
            *sys.argv[1:],
        ]
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        try:
            sys.exit(
                subprocess.run(
                    command, cwd=directory, env=environment | {"BODEGA_CASE_DIRECTORY": directory}
                ).returncode
            )
        finally:
            print(f"kept {directory}") if os.environ.get("KEEP") else shutil.rmtree(
                directory, ignore_errors=True
            )
    try:
        violation = check_promise()
        print(f"BUG: {violation}" if violation else "PASS")
        exit_code = 1 if violation else 0
    except BaseException:
        traceback.print_exc()
        exit_code = 3
    sys.stdout.flush()
    os._exit(exit_code)


def run_bodega(*arguments, check=True, timeout=180, command=BODEGA, **options):
    result = subprocess.run(
        [*command, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options
    )
    if check and result.returncode:
        raise RuntimeError(
            f"bodega {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
    return result


def start_cluster(*init_arguments, directory="cluster"):
    run_bodega("init", directory, *init_arguments)
    run_bodega("up", directory, "--detach")


def get_status(directory="cluster"):
    return json.loads(run_bodega("status", directory, "--json", check=False).stdout)


def get_pids(directory="cluster"):
    return {process["name"]: process["pid"] for process in get_status(directory)["processes"]}


def add_member(name, directory="cluster"):
    run_bodega("member", "add", directory, name, "--output", f"{name}.toml")
    return f"{name}.toml"


def write_corpus(path, texts):
    Path(path).write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    return str(path)


def export_model(*arguments, directory="cluster"):
    from safetensors.numpy import load_file

    with contextlib.suppress(FileNotFoundError):
        os.unlink("export.safetensors")
    run_bodega("model", "export", directory, "--output", "export.safetensors", *arguments)
    return load_file("export.safetensors")


def wait_until(predicate, timeout_seconds=60):
    """Return the predicate's first true value, or its last false one after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.25)
    return value
