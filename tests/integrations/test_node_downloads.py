"""The Node.js example must decode anchors and differences to the same bits as the Python client."""

import asyncio
import hashlib
import subprocess

import numpy as np

import bodega
from bodega.cluster.model import fetch_model_file
from bodega.protocol.tensors import encode_tensors, get_dtype
from tests.cluster.commands import run_command
from tests.integrations.extras import REPOSITORY_PATH, require_node_client

require_node_client()

# For each line of input, it prints the digest of the newest version and the kinds of blobs that it has read.
# The line may name a kind that the stores have lost.
SCRIPT = """
import { createInterface } from "node:readline";
import { readFileSync } from "node:fs";
import { parse } from "smol-toml";
import { computeDigest, downloadNewestModel } from "./blobs.js";
import { CallError } from "./connection.js";
import { Router } from "./router.js";
const router = new Router(parse(readFileSync(process.argv[1], "utf-8")));
const [callProcess, kinds] = [router.callProcess.bind(router), new Set()];
let lostKind;
router.callProcess = (name, request) => {
  const [kind] = request.blob_name.split(".");
  kinds.add(kind);
  if (kind === lostKind) return Promise.reject(new CallError({ code: "not_found", message: "lost" }));
  return callProcess(name, request);
};
setTimeout(() => process.exit(1), 120_000);
for await (lostKind of createInterface(process.stdin)) {
  console.log(computeDigest((await downloadNewestModel(router)).data).toString("hex"), ...kinds);
  kinds.clear();
}
process.exit();
"""


def test_node_client_follows_the_anchors_of_every_dtype(tmp_path, start_new_cluster):
    random, magnitudes = (
        np.random.default_rng(0),
        np.geomspace(1e-9, 1, 5000),
    )  # Down to subnormal F16 values.

    def create_tensors():
        names = ("F32", "BF16", "F16", "F64")
        return {name: random.normal(0, magnitudes).astype(get_dtype(name)) for name in names}

    (model_path := tmp_path / "initial.safetensors").write_bytes(encode_tensors(create_tensors()))
    cluster = start_new_cluster(model_path=model_path, node_count=1, download_encoding="differences")
    run_command("feature", "enable", cluster.path, "logged-versions")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    command = ["node", "--input-type=module", "--eval", SCRIPT, tmp_path / "member.toml"]
    options = {"cwd": REPOSITORY_PATH / "examples" / "node-client", "text": True}
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as process,
        bodega.Client(credentials, bodega.Texts(["a", "b", "c"]), tmp_path / "state") as client,
    ):
        initial_digest = hashlib.sha256(model_path.read_bytes()).hexdigest()
        print("anchor", file=process.stdin, flush=True)
        assert process.stdout.readline().split() == [initial_digest, "difference", "anchor", "model"]
        for task, kind in zip(client.iter_tasks(1), ["anchor", "step", "step"], strict=True):
            expected_digest = hashlib.sha256(encode_tensors(task.load_model())).hexdigest()
            print(file=process.stdin, flush=True)
            assert process.stdout.readline().split() == [expected_digest, "difference", kind]
            if task.model_version == 0:
                print("difference", file=process.stdin, flush=True)
                assert process.stdout.readline().split() == [initial_digest, "difference", "model"]
            if task.model_version == 2:  # It is logged, so the substitute is a checkpoint.
                newcomer = subprocess.run(command, input="\n", stdout=subprocess.PIPE, check=True, **options)
                assert newcomer.stdout.split() == [expected_digest, "difference", "anchor", "step"]
                print("difference", file=process.stdin, flush=True)
                digest, *kinds = process.stdout.readline().split()
                exact_digest = hashlib.sha256(asyncio.run(fetch_model_file(cluster))[1]).hexdigest()
                assert (digest, kinds) == (exact_digest, ["difference", "model"])
            list(task.iter_batches())
            assert task.submit(create_tensors()).accepted
