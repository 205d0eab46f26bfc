"""Asks one replica directly, as a gateway with an outdated view of the leaders would."""

import asyncio
import contextlib

import msgspec

from bodega.protocol.errors import OutcomeUnknownError, RetryableError
from bodega.protocol.identity import Role
from bodega.protocol.shard_messages import LookUpTags
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.environment import CallObserver
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import FrameKind, encode_prefix
from bodega.transport.router import CALL_TIMEOUT_SECONDS


async def probe_replica(
    member: Endpoint, observe_call: CallObserver, replica: ProcessInfo, request: LookUpTags
) -> None:
    """A lookup changes nothing, so only an answer is of interest to the history."""
    gateway = Endpoint(member.network, member.loop, msgspec.structs.replace(member.peer, role=Role.GATEWAY))
    channel, call = Channel(gateway, replica), FutureCall(member.loop, request)
    report_outcome = observe_call(request)
    channel.start_encoded_call(
        call, FrameKind.FORWARDED_REQUEST, encode_prefix(member.peer), msgspec.msgpack.encode(request)
    )
    try:
        with contextlib.suppress(RetryableError, TimeoutError):
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):  # On 3.11, wait_for can lose a cancellation.
                report_outcome(await call.future)
    finally:
        channel.close(OutcomeUnknownError("the probe has ended"))
