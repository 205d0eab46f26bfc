"""The whole job's peer: RFC 9497 by libsodium, and the Valkey registry. Run directly, it is the key service.

It does less than Bodega. It has no TLS, quota, lease, tag cache or check of the key service's answers, a
member holds its corpus in memory, and updates are added up by the members instead of being stored.
"""

import collections
import concurrent.futures
import hashlib
import itertools
import json
import multiprocessing.connection
import os
import socket
import socketserver
import sys
import unicodedata

import numpy as np
import rbcl
import valkey_registry
from job_workload import MODEL_SHAPE, RECORDS_PER_UPDATE, run_members, train_on_texts
from processes import ServerGroup, wait_until

from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.shard_messages import TagState
from bodega.tagging import libsodium
from bodega.tagging.oprf import GROUP_ORDER, split_batch
from bodega.tagging.x25519 import invert_scalars

BATCH_SIZE = 1000  # Of an evaluation, and of a claim.
_DOMAIN_SUFFIX = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512\x28"

evaluate_elements = libsodium.load_evaluator(TagScheme.RISTRETTO255)


def serve_evaluations(port):
    class EvaluationHandler(socketserver.BaseRequestHandler):
        def handle(self):
            connection = multiprocessing.connection.Connection(os.dup(self.request.fileno()))
            while connection.poll(None) and self.request.recv(1, socket.MSG_PEEK):
                connection.send_bytes(evaluate_elements(key, connection.recv_bytes()))

    class KeyServer(socketserver.ForkingTCPServer):
        max_children = request_queue_size = 1024

    key = rbcl.crypto_core_ristretto255_scalar_random()
    KeyServer(("127.0.0.1", port), EvaluationHandler).serve_forever()


def connect_to_key_service(port):
    global key_service
    connection = socket.create_connection(("127.0.0.1", port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    key_service = multiprocessing.connection.Connection(connection.detach())


def hash_to_group(message):
    seed = hashlib.sha512(bytes(128) + message + b"\x00\x40\x00" + _DOMAIN_SUFFIX).digest()
    return rbcl.crypto_core_ristretto255_from_hash(hashlib.sha512(seed + b"\x01" + _DOMAIN_SUFFIX).digest())


def multiply_elements(scalars, elements):
    encodings = (scalar.to_bytes(32, "little") for scalar in scalars)
    return map(rbcl.crypto_scalarmult_ristretto255, encodings, elements)


def compute_oprf_tags(digests):
    blinds = [int.from_bytes(os.urandom(64)) % (GROUP_ORDER - 1) + 1 for _ in digests]
    key_service.send_bytes(b"".join(multiply_elements(blinds, map(hash_to_group, digests))))
    elements = multiply_elements(invert_scalars(blinds), split_batch(key_service.recv_bytes()))
    return b"".join(
        hashlib.sha512(b"\x00\x20%b\x00\x20%bFinalize" % pair).digest()[:16]
        for pair in zip(digests, elements, strict=True)
    )


def train_member(number, path, key_port, registry_port, worker_count):
    with path.open() as file:
        texts = list({unicodedata.normalize("NFC", json.loads(line)["text"]) for line in file})
    digests = [hashlib.sha256(text.encode()).digest() for text in texts]
    batches = [digests[start : start + BATCH_SIZE] for start in range(0, len(digests), BATCH_SIZE)]
    with concurrent.futures.ProcessPoolExecutor(
        worker_count, multiprocessing.get_context("fork"), connect_to_key_service, (key_port,)
    ) as pool:
        tags = np.frombuffer(b"".join(pool.map(compute_oprf_tags, batches)), np.uint64).reshape(-1, 2)

    registry, batch_ids = valkey_registry.Connection(registry_port), itertools.count(number << 32)
    model = np.zeros(MODEL_SHAPE, np.int64)
    for shard in np.roll(range(valkey_registry.SHARD_COUNT), number):
        queue = collections.deque(np.flatnonzero(tags[:, 0] % valkey_registry.SHARD_COUNT == shard).tolist())
        while queue:
            won_batch_ids, won_indexes, contested_indexes = [], [], []
            while queue and len(won_indexes) < RECORDS_PER_UPDATE:
                indexes = np.array([queue.popleft() for _ in range(min(BATCH_SIZE, len(queue)))])
                won_batch_ids.append(next(batch_ids))
                states = registry.claim_tags(shard, won_batch_ids[-1], tags[indexes])
                won_indexes += indexes[states == TagState.WON].tolist()
                contested_indexes += indexes[states == TagState.CONTESTED].tolist()
            model += train_on_texts([texts[index] for index in won_indexes])
            registry.mark_done(shard, won_batch_ids)
            queue += contested_indexes
    np.save(path.with_suffix(".npy"), model)


def run_job(directory, paths):
    """Return the model, the wall seconds, the members' CPU seconds and the servers' CPU seconds by role."""
    cpus, key_port = os.sched_getaffinity(0), reserve_port_range(1)
    with ServerGroup(directory, cpus) as key_servers, ServerGroup(directory, cpus) as registry_servers:
        key_servers.start_process(sys.executable, os.path.abspath(__file__), key_port)
        wait_until(lambda: not socket.create_connection(("127.0.0.1", key_port)).close(), OSError)
        registry_port = valkey_registry.start_servers(registry_servers)
        groups = {"key-service": key_servers, "registry": registry_servers}
        start_seconds = {role: group.read_cpu_seconds() for role, group in groups.items()}
        worker_count = -(-len(cpus) // len(paths))
        wall_seconds, client_seconds = run_members(
            train_member, [(*pair, key_port, registry_port, worker_count) for pair in enumerate(paths)]
        )
        role_seconds = {
            role: group.read_cpu_seconds() - start_seconds[role] for role, group in groups.items()
        }
    model = np.sum([np.load(path.with_suffix(".npy")) for path in paths], axis=0)
    return model, wall_seconds, client_seconds, role_seconds


if __name__ == "__main__":
    serve_evaluations(int(sys.argv[1]))
