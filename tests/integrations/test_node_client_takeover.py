"""The Node.js example takes over contested records during an update."""

import json
import shutil
import subprocess

import bodega
from tests.cluster.commands import run_command, wait_until
from tests.integrations.extras import REPOSITORY_PATH, require_node_client

require_node_client()

# Replaces blobs.js, so that the first update lasts for the whole test.
BLOCKED_DOWNLOAD_MODULE = """
export { computeDigest, uploadBlob } from "./original-blobs.js";
export function downloadNewestModel() {
  console.log("downloading");
  return new Promise(() => {});
}
"""


def test_node_client_takes_over_during_a_long_update(tmp_path, start_new_cluster):
    cluster = start_new_cluster(shard_count=1)
    client_path = shutil.copytree(REPOSITORY_PATH / "examples" / "node-client", tmp_path / "client")
    (client_path / "blobs.js").rename(client_path / "original-blobs.js")
    (client_path / "blobs.js").write_text(BLOCKED_DOWNLOAD_MODULE)
    cluster.add_member("node", credentials_path := tmp_path / "node.toml")
    data_path = tmp_path / "node.jsonl"
    data_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in ("shared", "own")))
    credentials = cluster.add_member("holder", tmp_path / "holder.toml")
    command = ["node", client_path / "train.js", credentials_path, data_path]
    with bodega.Client(credentials, bodega.Texts(["shared"]), tmp_path / "state") as holder:
        next(holder.iter_tasks())
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout.readline() == "downloading\n"
                holder.close()
                arguments = "lookup", "--credentials", credentials_path, "shared"
                wait_until(lambda: "claimed" in run_command(*arguments).stdout.split(), 30)
            finally:
                process.kill()
