"""SIGTERM to the process group (systemd, timeout) while the trainer is in Pool.map. Control: to the command
only.
"""

import os
import signal
import subprocess
from pathlib import Path

from harness import BODEGA, IS_CONTROL, add_member, run_case, start_cluster, wait_until, write_corpus


def check_promise():
    start_cluster()
    Path("pooled.py").write_text("""
import multiprocessing, pathlib, time, numpy as np
def tokenize(text):
    pathlib.Path("started").touch()
    time.sleep(0.1)
def train(model, batches):
    pool = multiprocessing.get_context("fork").Pool(2)
    for batch in batches:
        pool.map(tokenize, batch.texts)
    pool.close(); pool.join()
    return {name: np.ones_like(value) for name, value in model.items()}
""")
    write_corpus("c.jsonl", map(str, range(5000)))
    train = subprocess.Popen(
        [
            *BODEGA,
            "train",
            "--credentials",
            add_member("m"),
            "--state-directory",
            "s",
            "c.jsonl",
            "--trainer",
            "pooled:train",
        ],
        start_new_session=True,
    )
    assert wait_until(Path("started").exists, 30)
    (os.kill if IS_CONTROL else os.killpg)(train.pid, signal.SIGTERM)
    try:
        print("exit code", train.wait(30))
    except subprocess.TimeoutExpired:
        return "still running 30 s after SIGTERM"


run_case(check_promise)
