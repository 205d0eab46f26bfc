"""What one member can and cannot do to another on a running cluster."""

import asyncio
import contextlib
import importlib
import pkgutil
import resource
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from bodega import protocol
from bodega.client.fake_trainer import create_fake_model
from bodega.client.session import Session
from bodega.protocol import ledger_messages as ledger
from bodega.protocol import limits
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import Role
from bodega.protocol.process_messages import DeliverRaftPayload, GetProcessStatus, GetStateDigest
from bodega.protocol.request import Request
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, TagState
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.protocol.tensors import encode_update
from bodega.transport.call_times import encode_times
from bodega.transport.framing import HEADER, PROTOCOL_VERSION, FrameKind
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime
from bodega.transport.uploads import upload_blob

TAGS = np.arange(20, dtype=np.uint64).reshape(-1, 2)
REGISTRY = "server-1-registry-1"
MEMORY_HEADROOM_BYTES = 2**30


@pytest.fixture
def run_with_members(start_new_cluster, tmp_path):
    """Run `scenario(cluster, owner, other)` with a (router, session) pair for each of two members."""
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")

    async def run_scenario(scenario):
        async with contextlib.AsyncExitStack() as stack:
            members = []
            for name in ("the-owner", "the-other"):
                credentials = cluster.add_member(name, tmp_path / f"{name}.toml")
                router = MemberRouter(create_runtime(credentials.tls), credentials.topology)
                stack.push_async_callback(router.close)
                members.append(
                    (
                        router,
                        await stack.enter_async_context(Session(router, credentials.manifest.tags.test_tag)),
                    )
                )
            await scenario(cluster, *members)

    return lambda scenario: asyncio.run(run_scenario(scenario))


def test_member_is_confined_to_its_own_sessions_and_role(run_with_members):
    async def run_scenario(cluster, owner, other):
        (owner_router, owner_session), (other_router, other_session) = owner, other
        session_id = owner_session.session_id
        grant = await owner_router.call_leader(ClaimTags(0, session_id, TAGS.tobytes()))
        update, blob_name = (
            encode_update(create_fake_model(), b"salt"),
            format_update_blob_name(session_id, "u"),
        )
        blob = await upload_blob(owner_router, blob_name, update)
        claims = [ledger.ShardClaims(0, np.array([0, len(TAGS)], "<u4").tobytes(), grant.receipt)]
        acceptance = ledger.AcceptUpdate(session_id, "u", 0, claims, blob.digest, blob.receipts)

        for request in (
            ledger.RenewSession(session_id, 1),
            ledger.CloseSession(session_id),
            ClaimTags(0, session_id, TAGS.tobytes()),
            acceptance,
            msgspec.structs.replace(acceptance, session_id=other_session.session_id),  # Another's receipts.
            ledger.GetLedgerSummary(),
            ledger.ReadEvents([], 0),
            ledger.RevokeMember(1),
            ledger.SetTopology(cluster.read_topology()),
            DeliverRaftPayload(b""),
            GetProcessStatus(),
            GetStateDigest("ledger"),
        ):
            with pytest.raises(AccessDeniedError):
                await other_router.call_process(REGISTRY, request)
        with pytest.raises(AccessDeniedError):
            await other_router.call_process("server-1-store", ReadChunk(blob_name, blob.digest, 0))
        with pytest.raises(AccessDeniedError):
            await upload_blob(other_router, format_update_blob_name(session_id, "v"), update)

        loss = await other_router.call_leader(ClaimTags(0, other_session.session_id, TAGS.tobytes()))
        assert set(loss.states) == {TagState.CONTESTED}
        assert b"the-owner" not in msgspec.msgpack.encode(loss)
        assert (await owner_router.call_leader(acceptance)).accepted

    run_with_members(run_scenario)


def test_members_may_send_only_the_documented_requests():
    for module in pkgutil.walk_packages(protocol.__path__, "bodega.protocol."):
        importlib.import_module(module.name)

    def list_subclasses(base):
        return [
            found for subclass in base.__subclasses__() for found in (subclass, *list_subclasses(subclass))
        ]

    protocol_page = (Path(__file__).parents[2] / "docs/protocol.md").read_text()
    member_requests = {
        request.__name__ for request in list_subclasses(Request) if Role.MEMBER in request.roles
    }
    assert "ClaimTags" in member_requests
    assert {name for name in member_requests if f"`{name}`" not in protocol_page} == set()


def test_input_past_a_limit_is_refused_under_a_memory_cap_while_others_are_served(run_with_members):
    async def run_scenario(cluster, owner, other):
        (router, session), (_, bystander) = owner, other
        process = router.gateways.current.process
        await bystander.claim(0, TAGS)
        servers = [
            psutil.Process(cluster.get_local_process(info).read_pid())
            for info in (process, router.topology.processes[REGISTRY])
        ]
        for server in servers:
            server.rlimit(resource.RLIMIT_AS, (server.memory_info().vms + MEMORY_HEADROOM_BYTES,) * 2)

        async def send_frame(body, declared_length=None, version=PROTOCOL_VERSION):
            body = encode_times(0.0, 5.0) + body
            reader = asyncio.StreamReader()
            stream = asyncio.StreamReaderProtocol(reader)
            await router.runtime.network.connect(process, lambda: stream)
            stream._transport.write(
                HEADER.pack(declared_length or len(body), version, FrameKind.REQUEST, 1) + body
            )
            length, _, kind, _ = HEADER.unpack(await reader.readexactly(HEADER.size))
            assert kind == FrameKind.ERROR
            return msgspec.msgpack.decode(await reader.readexactly(length))["message"]

        request_prefix = b"\x82\xa4type\xacAcceptUpdate"
        assert "exceeds the limit" in await send_frame(b"", declared_length=2**32 - 1)
        assert "version 9" in await send_frame(b"\xc0", version=9)
        assert "malformed" in await send_frame(request_prefix + b"\xa6claims\xdd\xff\xff\xff\xff")
        assert "malformed" in await send_frame(request_prefix + b"\xa1x" + b"\x91" * 2**20 + b"\x00")
        oversized_tags = bytes(16 * (limits.MAX_CLAIM_TAGS + 1))
        for request in (ClaimTags(0, session.session_id, oversized_tags), LookUpTags(0, b"odd")):
            with pytest.raises(InputError):
                await router.call_leader(request)
        assert set((await bystander.claim(0, TAGS)).states) == {TagState.WON}
        assert all(server.is_running() for server in servers)

    run_with_members(run_scenario)
