"""Answers a gateway's subscription: which groups this process leads, and what has happened to claims."""

import asyncio
from typing import cast

from bodega.protocol.gateway_messages import GroupEvents, ShardCursor, ShardEvents, WatchGroups
from bodega.protocol.identity import Peer
from bodega.protocol.topology import LEDGER_GROUP, format_shard_group, parse_shard_group
from bodega.raft.host import ReplicaHost
from bodega.shard.service import ShardService
from bodega.transport.service import GroupService, ServiceContext


async def watch_groups(
    host: ReplicaHost, context: ServiceContext, peer: Peer, request: WatchGroups
) -> GroupEvents:
    context.gateway_contact.poll_time = asyncio.get_running_loop().time()
    events = GroupEvents({}, {})

    def collect_events() -> bool:
        events.terms, events.shards = {}, {}
        for group, term in host.get_led_terms().items():
            service = cast(GroupService | None, host.get_state_machine(group))
            if service is not None and service.is_leading:
                events.terms[group] = term
                if group != LEDGER_GROUP:
                    shard = parse_shard_group(group)
                    events.shards[shard] = cast(ShardService, service).collect_events(
                        request.cursors.get(shard)
                    )
        return events.terms != request.known_terms or any(
            _may_have_expiry(shard_events, request.cursors[shard])
            for shard, shard_events in events.shards.items()
            if shard in request.cursors
        )

    for shard, cursor in request.cursors.items():
        if service := cast(ShardService | None, host.get_state_machine(format_shard_group(shard))):
            service.record_demand(cursor.demanded_claim_ids)
    await context.groups_changed.wait_until(collect_events, request.wait_seconds)
    surplus_session_ids = set(request.surplus_session_ids)
    for shard, shard_events in events.shards.items():
        group = format_shard_group(shard)
        service = cast(ShardService, host.get_state_machine(group))
        is_same_term = shard in request.cursors and request.known_terms.get(group) == events.terms[group]
        shard_events.sharing_hints, shard_events.hint_position = service.read_sharing_hints(
            request.cursors[shard].hint_position if is_same_term else 0
        )
        if surplus_session_ids:
            events.demanded_sessions |= service.find_demanded_sessions(surplus_session_ids)
    return events


def _may_have_expiry(events: ShardEvents, cursor: ShardCursor) -> bool:
    """An expiry of more claims than the stream retains appears only as a gap after `cursor`."""
    return bool(events.expired_claim_ids) or events.start_position > cursor.ledger_position
