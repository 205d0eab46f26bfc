"""Building blocks of fixed scenarios in the deterministic simulator."""

import asyncio
import contextlib

import numpy as np

from bodega.client.fake_trainer import compute_fake_delta
from bodega.protocol import ledger_messages as ledger
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.digests import hash_blob
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, RegisterTags, TagState
from bodega.protocol.tensors import encode_update
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.network import Endpoint
from bodega.simulation.deterministic.processes import ClientProfile, SimulatedClient, compute_simulated_tags
from bodega.transport.member_router import MemberRouter
from bodega.transport.uploads import upload_blob

SHARD_GROUP = "shard-0"


def create_texts(prefix, count):
    return [f"{prefix} {number}" for number in range(count)]


async def start_servers(cluster):
    cluster.clear_faults()
    await wait_for_leaders(cluster)
    await cluster.router.call_leader(ledger.GetModelVersion(wait_seconds=30))


async def wait_for_leaders(cluster):
    await cluster.wait_until(lambda: all(map(cluster.find_leader, cluster.router.topology.replicas)))


def start_client(cluster, texts, **profile):
    client = cluster.add_client(ClientProfile(texts, **profile))
    client.start()
    return client


def start_load(cluster, seconds=20):
    """Start three clients that share half of their records, and each train for about `seconds`."""
    shared_texts = create_texts("shared", 100)
    cluster.start_prober(shared_texts[:30])
    for number in range(3):
        texts = create_texts(f"client {number}", 100) + shared_texts + shared_texts[:10]
        start_client(cluster, texts, records_per_update=8, delay_seconds_per_record=seconds / 133)


def get_replicas(cluster, group):
    """Return the servers that host `group`, its leader first."""
    servers = [cluster.servers[name] for name in cluster.router.topology.replicas[group]]
    return sorted(servers, key=lambda server: server is not cluster.find_leader(group))


def get_host(server):
    return server.server.registry.host


def isolate_node(cluster, node):
    for other_node in cluster.nodes:
        if other_node != node:
            cluster.network.blocked_links |= {(node, other_node), (other_node, node)}


def count_log_lines(cluster, text):
    return sum(count for line, count in cluster.counters.items() if text in line)


def get_verdicts(cluster, client):
    calls = (call for call in cluster.recording.history if call.client == client.name and call.has_succeeded)
    return [call.response for call in calls if isinstance(call.request, ledger.AcceptUpdate)]


async def count_lost_leases(cluster):
    return (await cluster.router.call_leader(ledger.GetLedgerSummary())).timed_out_session_count


async def fail_over(cluster, group=LEDGER_GROUP):
    """Cut the leader's node off until another leads."""
    leader = cluster.find_leader(group)
    isolate_node(cluster, leader.peer.name)
    await cluster.wait_until(lambda: cluster.find_leader(group) not in (None, leader))
    cluster.network.blocked_links.clear()


class ScriptedMember:
    """Sends single recorded requests to a cluster with one shard. It never renews by itself."""

    def __init__(self, cluster):
        self._cluster = cluster
        peer = cluster.create_member()
        self.name = peer.name
        recorder = SimulatedClient(
            cluster.network, peer, cluster.credentials, ClientProfile([]), cluster.recording
        )
        runtime = recorder.create_runtime(Endpoint(cluster.network, cluster.loop, peer), cluster.random)
        self.router = MemberRouter(runtime, cluster.credentials.topology)
        self.session_id = 0

    async def open_session(self):
        request = ledger.OpenSession(
            self._cluster.credentials.manifest.tags.test_tag,
            certificate=self.router.runtime.network.get_certificate(),
        )
        self.session_id = (await self.router.call_leader(request)).session_id
        return self

    async def renew_session(self):
        await self.router.call_leader(
            ledger.RenewSession(self.session_id, self._cluster.scheduler.callback_count)
        )

    @contextlib.asynccontextmanager
    async def keep_renewing(self):
        async def renew_repeatedly():
            while True:
                await self.renew_session()
                await asyncio.sleep(0.5)

        async with asyncio.TaskGroup() as tasks:
            renewing = tasks.create_task(renew_repeatedly())
            yield
            renewing.cancel()

    async def claim_texts(self, texts):
        return await self.router.call_leader(
            ClaimTags(0, self.session_id, compute_simulated_tags(texts).tobytes())
        )

    async def register_texts(self, texts):
        await self.router.call_leader(RegisterTags(0, compute_simulated_tags(texts).tobytes()))

    async def look_up_texts(self, texts):
        result = await self.router.call_leader(LookUpTags(0, compute_simulated_tags(texts).tobytes()))
        return set(map(TagState, result.states))

    async def prepare_update(self, texts):
        """Claim, train and upload `texts`, which must be unclaimed. Return the request that submits them."""
        request, data = await self.prepare_submission(texts)
        name = format_update_blob_name(self.session_id, request.update_id)
        request.blob_receipts = (await upload_blob(self.router, name, data)).receipts
        return request

    async def prepare_submission(self, texts):
        """Claim and train `texts`. Return the request without receipts, and the update."""
        result = await self.claim_texts(texts)
        assert set(result.states) == {TagState.WON}
        offsets = np.frombuffer(result.offsets, "<u4")
        update_id = f"{self.session_id}-{offsets[0]}"
        self._cluster.recording.trained_texts[update_id] = texts
        data = encode_update(compute_fake_delta(self._cluster.credentials.fake_trainer_seed, texts), b"salt")
        claims = ledger.ShardClaims(
            0, np.array([offsets[0], offsets[-1] + 1], "<u4").tobytes(), result.receipt
        )
        return ledger.AcceptUpdate(self.session_id, update_id, 0, [claims], hash_blob(data), []), data

    async def train_texts(self, texts):
        verdict = await self.router.call_leader(await self.prepare_update(texts))
        assert verdict.accepted
