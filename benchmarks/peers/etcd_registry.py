"""etcd: three members. A claim is one transaction with a nested compare-and-swap per tag."""

import grpc
import numpy as np
from aetcd import rpc
from processes import wait_until

from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.shard_messages import TagState

SHARD_COUNT = 1
VERSION_COMMAND = ("etcd", "--version")


def start_servers(group):
    first_port = reserve_port_range(6)
    urls = [f"http://127.0.0.1:{port}" for port in range(first_port, first_port + 6)]
    members = ",".join(f"etcd-{index}={urls[3 + index]}" for index in range(3))
    for index in range(3):
        options = {"name": f"etcd-{index}", "initial-cluster": members, "log-level": "error"}
        options |= {"listen-client-urls": urls[index], "advertise-client-urls": urls[index]}
        options |= {"listen-peer-urls": urls[3 + index], "initial-advertise-peer-urls": urls[3 + index]}
        options |= {"max-txn-ops": 100_000, "quota-backend-bytes": 8 * 2**30, "election-timeout": 5000}
        group.start_process("etcd", *(f"--{key}={value}" for key, value in options.items()))
    leader_ports = []

    def find_leader():
        for port in range(first_port, first_port + 3):
            with _open_channel(port) as channel:
                status = rpc.MaintenanceStub(channel).Status(rpc.StatusRequest())
            if status.leader == status.header.member_id:
                leader_ports.append(port)
        return leader_ports

    wait_until(find_leader, grpc.RpcError)
    return leader_ports[0]


class Connection:
    def __init__(self, port):
        self._store = rpc.KVStub(_open_channel(port))
        self._done_batches = set()  # Done is final, so it is cached.

    def claim_tags(self, shard, batch_id, tags):
        request = rpc.TxnRequest()
        for key in map(bytes, tags):
            swap = request.success.add().request_txn
            swap.compare.add(key=key, target=rpc.Compare.CREATE, result=rpc.Compare.EQUAL, create_revision=0)
            swap.success.add(request_put=rpc.PutRequest(key=key, value=b"%d" % batch_id))
            swap.failure.add(request_range=rpc.RangeRequest(key=key))
        swaps = [response.response_txn for response in self._store.Txn(request).responses]
        owners = [None if swap.succeeded else swap.responses[0].response_range.kvs[0].value for swap in swaps]
        if unknown_owners := set(owners) - self._done_batches - {None}:
            reads = [rpc.RequestOp(request_range=rpc.RangeRequest(key=owner)) for owner in unknown_owners]
            responses = self._store.Txn(rpc.TxnRequest(success=reads)).responses
            self._done_batches.update(
                pair.key for response in responses for pair in response.response_range.kvs
            )
        lost_states = {True: TagState.DONE, False: TagState.CONTESTED}
        return np.array(
            [lost_states[owner in self._done_batches] if owner else TagState.WON for owner in owners],
            np.uint8,
        )

    def mark_done(self, shard, batch_ids):
        writes = [rpc.RequestOp(request_put=rpc.PutRequest(key=b"%d" % batch_id)) for batch_id in batch_ids]
        self._store.Txn(rpc.TxnRequest(success=writes))


def _open_channel(port):
    return grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)])
