"""P7: nothing that a server receives, stores, logs or exports has a record or an unkeyed hash of one."""

import asyncio
import base64
import hashlib
import re
import urllib.request

import bodega
from bodega.client.fake_trainer import compute_fake_delta
from bodega.cluster.health.status import fetch_status
from bodega.cluster.launcher import start_cluster, stop_cluster, wait_until_serving
from bodega.node import layout
from bodega.protocol.config import NodeConfig
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.run.manifest import TagScheme
from bodega.runtime.config_file import read_config_file
from bodega.simulation.history.leaks import LeakScanner
from bodega.simulation.processes.startup import build_hook_environment
from bodega.tagging.keys import compute_local_record_keys
from bodega.tagging.tagger import Tagger
from tests.security.capture import CAPTURE_VARIABLE
from tests.tagging.key_cluster import compute_unblinded_elements

TEXTS = [f"Marked record {number}: the quick brown fox, café" for number in range(200)]


def train_texts(credentials, state_directory, texts, max_records):
    with bodega.Client(credentials, bodega.Texts(texts), state_directory, tagging_worker_count=0) as client:
        for task in client.iter_tasks(max_records):
            trained_texts = [text for batch in task.iter_batches() for text in batch.texts]
            task.submit(compute_fake_delta(credentials.fake_trainer_seed, trained_texts))


def observe_run(cluster, directory):
    """Return everything that the servers saw, by source, and the members' credentials."""
    (capture_directory := directory / "capture").mkdir()
    environment = {
        **build_hook_environment(directory, "tests.security.capture:capture_traffic"),
        CAPTURE_VARIABLE: str(capture_directory),
    }
    start_cluster(cluster, environment)
    asyncio.run(wait_until_serving(cluster))
    members = [cluster.add_member(name, directory / f"{name}.toml") for name in ("first", "second")]
    train_texts(members[0], directory / "first", TEXTS[:20], max_records=1)  # An update is then one record.
    train_texts(members[1], directory / "second", TEXTS, max_records=100)

    observations = {}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    processes = asyncio.run(fetch_status(cluster)).processes
    for process in processes:
        with opener.open(f"http://{process.http_address}/metrics", timeout=60) as response:
            observations[f"metrics of {process.name}"] = response.read()
    stop_cluster(cluster)
    for process in processes:
        paths = sorted(capture_directory.glob(f"{process.pid}-*"))
        observations[f"traffic of {process.name}"] = b"".join(path.read_bytes() for path in paths)
    for path in (cluster.path / "nodes").rglob("*"):
        if path.is_file():
            observations[f"file {path.relative_to(cluster.path / 'nodes')}"] = path.read_bytes()
    return observations, members


def find_leaks(observations):
    scanner = LeakScanner(TEXTS)
    return {source: leak for source, data in observations.items() if (leak := scanner.find_leak(data))}


def test_servers_see_no_record_hash_or_foreign_secret(create_cluster, tmp_path):
    cluster = create_cluster()
    observations, members = observe_run(cluster, tmp_path)
    assert find_leaks(observations) == {}

    def find_sources(needles):
        return [source for source, data in observations.items() if any(needle in data for needle in needles)]

    assert any(source.startswith("traffic of key-") for source in find_sources([b"EvaluateElements"]))
    for role in ("gateway", "registry"):
        assert any(re.match(f"traffic of .*-{role}", source) for source in find_sources([b"ClaimTags"]))

    # Neither the unblinded group elements nor the run-independent record keys ever leave a client.
    tag_key = read_config_file(
        layout.get_config_path(cluster.get_node_directory("key-1")), NodeConfig
    ).tag_key
    sample = [text.encode() for text in TEXTS[:3]]
    elements = [compute_unblinded_elements([text], flag) for text in sample for flag in (False, True)]
    record_keys = [compute_local_record_keys(TagScheme.RISTRETTO255, tag_key, [text]) for text in sample]
    assert find_sources(elements + record_keys) == []

    def find_secret(secret):
        return find_sources([secret, base64.b64encode(secret), secret.hex().encode(), repr(secret).encode()])

    assert sorted(find_secret(tag_key)) == ["file key-1/node.toml", "file key-2/node.toml"]
    assert find_secret(members[0].fake_trainer_seed) == []
    receipt_key = cluster.read_config().plan.receipt_key
    assert sorted(find_secret(receipt_key)) == [f"file server-{number}/node.toml" for number in (1, 2, 3)]


def test_planted_unkeyed_tags_are_found_in_traffic_and_on_disk(create_cluster, tmp_path, monkeypatch):
    def compute_unkeyed_hashes(tagger, texts):
        return b"".join(hashlib.sha256(text).digest()[:16] for text in texts)

    monkeypatch.setattr(Tagger, "hash_texts", compute_unkeyed_hashes)
    monkeypatch.setattr(Tagger, "compute_test_tag", lambda tagger: asyncio.sleep(0, manifest.tags.test_tag))
    monkeypatch.setattr(
        "bodega.client.tag_cache.cached_corpus.derive_tags",
        lambda record_keys, run_salt: decode_tags(record_keys),
    )
    cluster = create_cluster(tag_scheme="shared-key")
    manifest = cluster.read_config().plan.manifest
    leaks = find_leaks(observe_run(cluster, tmp_path)[0])
    assert set(leaks.values()) == {"the sha256 hash of a record"}
    assert {source.split()[0] for source in leaks} == {"traffic", "file"}
    assert any(re.match("traffic of .*-gateway", source) for source in leaks)
