"""A slow `model download` starts again from its first byte after an election of the ledger.

Trigger: a 40 MB model at 8 Mbit/s, which takes 45 s, while another member trains. The ledger's leader is
paused for 2.5 s about every 13 s, which stands for rarer elections during a longer download.

Result: the new leader does not know the download, so a store deletes its slices of that version. The
command silently starts again with a newer one. The file is correct in the end. `--control` has no
elections.
"""

import os
import re
import signal
import subprocess
import threading
import time

import numpy as np
from harness import (
    BODEGA,
    IS_CONTROL,
    add_member,
    get_pids,
    get_status,
    run_case,
    start_cluster,
    write_corpus,
)
from safetensors.numpy import save_file

import bodega

PARAMETER_COUNT = 10_000_000
SLOW_GROUP_ID = 4242  # The connections of this Unix group are rate-limited.
MARKING_RULES = f"""table ip slow_link {{ chain output {{ type filter hook output priority 0;
meta skgid {SLOW_GROUP_ID} ct mark set 1
ct mark 1 meta priority set 1:1
}}
}}
"""


def train_records():
    with bodega.Client(
        add_member("trainer"), [write_corpus("corpus.jsonl", map(str, range(400)))], "state"
    ) as client:
        for task in client.iter_tasks(max_records=1):
            task.load_model()
            for _ in task.iter_batches():
                time.sleep(0.3)
            task.submit({"weight": np.full(PARAMETER_COUNT, 2**-6, np.float32)})


def check_promise():
    save_file({"weight": np.zeros(PARAMETER_COUNT, np.float32)}, "model.safetensors")
    start_cluster("--model", "model.safetensors", "--registry-processes", 1)
    command = [
        *BODEGA,
        "model",
        "download",
        "--credentials",
        add_member("reader"),
        "--output",
        "download.safetensors",
    ]
    threading.Thread(target=train_records, daemon=True).start()
    time.sleep(30)
    subprocess.run(
        "ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb && "
        "tc class add dev lo parent 1: classid 1:1 htb rate 8mbit burst 100k quantum 1500 && "
        "tc qdisc add dev lo parent 1:1 bfifo limit 100000",
        shell=True, check=True,
    )  # fmt: skip
    subprocess.run(["nft", "-f", "-"], input=MARKING_RULES, text=True, check=True)
    accepted_count, start_time, election_count = get_status()["accepted_update_count"], time.monotonic(), 0
    download = subprocess.Popen(
        command, group=SLOW_GROUP_ID, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    while download.poll() is None:
        if time.monotonic() - start_time > 130:
            return f"the download has not ended after 130 s and {election_count} elections"
        time.sleep(9)
        if not IS_CONTROL and (leader := get_status()["groups"][0]["leader"]):
            os.kill(pid := get_pids()[leader], signal.SIGSTOP)
            time.sleep(2.5)
            os.kill(pid, signal.SIGCONT)
            election_count += 1
    update_count = int(re.search(r"with (\d+) updates", download.stdout.read())[1])
    summary = (
        f"it started at {accepted_count} updates and wrote "
        f"{update_count} after {time.monotonic() - start_time:.0f} s"
    )
    print(summary)
    return (
        f"the download restarted during {election_count} elections: {summary}"
        if update_count > accepted_count + 8
        else None
    )


run_case(check_promise)
