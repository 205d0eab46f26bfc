"""A cold copy never serves if all of its servers were removed since. The control removes one of three."""

import shutil

from harness import IS_CONTROL, get_status, run_bodega, run_case, start_cluster


def check_promise():
    start_cluster("--shards", 1, "--registry-processes", 1)
    run_bodega("down", "cluster")
    shutil.copytree("cluster/nodes", "backup")
    run_bodega("up", "cluster", "--detach")
    run_bodega("node", "add", "cluster", "--count", 3)
    run_bodega("node", "remove", "cluster", "server-1", *([] if IS_CONTROL else ["server-2", "server-3"]))
    run_bodega("down", "cluster")
    for number in (1, 2, 3):
        shutil.rmtree(f"cluster/nodes/server-{number}", ignore_errors=True)
        shutil.copytree(f"backup/server-{number}", f"cluster/nodes/server-{number}")
        shutil.rmtree(f"cluster/nodes/server-{number + 3}/data")
    if run_bodega("up", "cluster", "--detach", "--timeout-seconds", 50, check=False).returncode:
        run_bodega(
            "node", "force-recovery", "cluster", "--group", "ledger", "--accept-data-loss", check=False
        )
        run_bodega("up", "cluster", "--detach", "--timeout-seconds", 40, check=False)
    return None if get_status()["is_serving"] else "the restored cluster does not serve"


run_case(check_promise)
