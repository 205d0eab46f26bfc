"""The README's quickstart runs as written."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import safetensors.numpy

from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster

README_PATH = Path(__file__).parents[2] / "README.md"


def test_quickstart_trains_each_record_once(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", README_PATH.read_text(), re.DOTALL)
    quickstart = next(block for block in blocks if "bodega init" in block)
    script = re.sub(r"(?m)^pip install .*$", "", quickstart)
    texts = [f"record {index % 150}" for index in range(200)]
    (tmp_path / "corpus.jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "XDG_CACHE_HOME": str(tmp_path / "cache"),
    }
    cluster = ClusterDirectory(tmp_path / "cluster")
    try:
        subprocess.run(["sh", "-ec", script.replace(" && ", "\n")], cwd=tmp_path, env=environment, check=True)
    finally:
        if cluster.config_path.exists():
            stop_cluster(cluster)
    expected = compute_fake_delta(cluster.read_operator_credentials().fake_trainer_seed, set(texts))
    model = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    np.testing.assert_array_equal(model[FAKE_TENSOR_NAME], expected[FAKE_TENSOR_NAME])
