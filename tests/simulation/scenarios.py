"""Faults that mature systems have shipped. The runner checks every promise after each scenario."""

import asyncio
import contextlib
import copy
import functools
import os
import shutil
import traceback

from bodega.node.layout import get_control_path
from bodega.protocol.errors import (
    ConflictError,
    CorruptionError,
    SessionExpiredError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetModelVersion, Rejection
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, TagState
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.cluster import SMALL_SETTINGS, ClusterShape
from bodega.simulation.deterministic.disk import damage_file
from bodega.simulation.deterministic.processes import ClientProfile, compute_simulated_tags
from bodega.simulation.deterministic.replica_probe import probe_replica
from tests.simulation.scripting import (
    SHARD_GROUP,
    ScriptedMember,
    count_log_lines,
    count_lost_leases,
    create_texts,
    fail_over,
    get_host,
    get_replicas,
    get_verdicts,
    isolate_node,
    start_client,
    start_load,
    start_servers,
    wait_for_leaders,
)

SCENARIOS = {}
TEXTS = create_texts("record", 20)


def register_scenario(**shape):
    def add_scenario(run_faults):
        async def run_scenario(cluster):
            await start_servers(cluster)
            await run_faults(cluster)

        SCENARIOS[run_faults.__name__] = (run_scenario, ClusterShape(**{"shard_count": 1} | shape))
        return run_faults

    return add_scenario


# Leases


@register_scenario(shard_count=3)
async def stall_leader_in_fsync(cluster):
    start_load(cluster)
    await asyncio.sleep(3)
    stall_seconds = 3 * cluster.shape.lease_seconds
    cluster.find_leader(LEDGER_GROUP).endpoint.loop.thread_stall_end = cluster.scheduler.now + stall_seconds
    await asyncio.sleep(stall_seconds + 5)
    assert await count_lost_leases(cluster) == 0


@register_scenario()
async def hide_ledger_leader_from_clients(cluster):
    start_load(cluster)
    await asyncio.sleep(3)
    node = cluster.find_leader(LEDGER_GROUP).peer.name
    cluster.network.blocked_links |= {(client.name, node) for client in cluster.clients}
    await asyncio.sleep(3 * cluster.shape.lease_seconds)
    assert await count_lost_leases(cluster) == 0


@register_scenario(lease_seconds=10.0)
async def elect_more_often_than_the_lease(cluster):
    await (await ScriptedMember(cluster).open_session()).claim_texts(TEXTS)
    waiter = start_client(cluster, TEXTS)
    deadline = cluster.scheduler.now + 60
    while not waiter.has_settled and cluster.scheduler.now < deadline:
        await asyncio.sleep(1.5)
        await wait_for_leaders(cluster)
        await fail_over(cluster)
        cluster.counters["forced election"] += 1
    assert cluster.counters["forced election"] >= 4


@register_scenario(node_count=6)
async def cut_ledger_leader_from_shard(cluster):
    """Both groups keep a majority, but no replica of the shard reaches the ledger's leader."""
    await asyncio.sleep(10)  # The preferred leaders take over.
    holder, waiter = [await ScriptedMember(cluster).open_session() for _ in range(2)]
    await holder.claim_texts(TEXTS)
    leader_node = cluster.find_leader(LEDGER_GROUP).peer.name
    for node in (server.peer.name for server in get_replicas(cluster, SHARD_GROUP)):
        cluster.network.blocked_links |= {(node, leader_node), (leader_node, node)}
    async with waiter.keep_renewing():
        deadline = cluster.scheduler.now + cluster.shape.lease_seconds + 30
        while set((await waiter.claim_texts(TEXTS)).states) != {TagState.WON}:
            assert cluster.scheduler.now < deadline
            await asyncio.sleep(0.5)
    assert cluster.find_leader(LEDGER_GROUP).peer.name == leader_node


@register_scenario()
async def resume_holder_after_takeover(cluster):
    holder = start_client(
        cluster, TEXTS, records_per_update=len(TEXTS), batch_size=len(TEXTS), delay_seconds_per_record=0.1
    )
    await cluster.wait_until(
        lambda: any(isinstance(call.request, ClaimTags) for call in cluster.recording.history)
    )
    await asyncio.sleep(1)
    holder.set_paused(True)
    successor = start_client(cluster, TEXTS)
    await cluster.wait_until(lambda: successor.has_settled)
    holder.set_paused(False)
    await cluster.wait_until(lambda: holder.has_settled)
    assert not any(verdict.accepted for verdict in get_verdicts(cluster, holder))


@register_scenario()
async def resume_holders_with_and_without_a_rival(cluster):
    """Both lose their leases during their only task, and the rival trains one record of the second."""
    corpora = [TEXTS, create_texts("contested", 20)]
    holders = [start_client(cluster, texts, delay_seconds_per_record=0.1) for texts in corpora]
    trained_texts = cluster.recording.trained_texts
    await cluster.wait_until(lambda: len(trained_texts) == 2)
    for holder in holders:
        holder.set_paused(True)
    rival = start_client(cluster, [texts[0] for texts in trained_texts.values() if texts[0] not in TEXTS])
    await cluster.wait_until(lambda: rival.has_settled)
    await asyncio.sleep(1)
    cluster.clear_faults()
    await cluster.wait_until(lambda: all(holder.has_settled for holder in holders), timeout_seconds=10)
    assert await count_lost_leases(cluster) == 2
    assert [sum(texts[0] in corpus for texts in trained_texts.values()) for corpus in corpora] == [1, 3]


async def expire_holder_of_unasked_records(cluster, is_same_member=False):
    """Return once the holder has expired. The survivor has 100 s of unique records to train first."""
    holder = await ScriptedMember(cluster).open_session()
    async with holder.keep_renewing():
        await holder.register_texts(TEXTS[:10])
        await holder.claim_texts(TEXTS)
        survivor = cluster.add_client(
            ClientProfile(create_texts("own", 200) + TEXTS, delay_seconds_per_record=0.5)
        )
        if is_same_member:
            survivor.peer = Peer(Role.MEMBER, survivor.name, survivor.peer.member_number - 1)
        survivor.start()
        await asyncio.sleep(3)
    while await holder.look_up_texts(TEXTS) == {TagState.CONTESTED}:
        await asyncio.sleep(0.1)


@register_scenario()
async def free_records_that_nobody_has_asked_for(cluster):
    """The survivor is told that half of them are shared, and that the others are unique so far."""
    await expire_holder_of_unasked_records(cluster)


@register_scenario()
async def free_records_that_only_the_holders_member_has_registered(cluster):
    """The survivor is another process of the holder's member, so it is told that all of them are unique."""
    await expire_holder_of_unasked_records(cluster, is_same_member=True)
    observer, deadline = ScriptedMember(cluster), cluster.scheduler.now + 33
    while TagState.UNCLAIMED in await observer.look_up_texts(TEXTS) and cluster.scheduler.now < deadline:
        await asyncio.sleep(1)
    cluster.clients[0].kill()


@register_scenario()
async def restart_every_replica_after_freeing_unasked_records(cluster):
    cluster.network.filter_frame = lambda source, destination, frame: b"ListFreedTags" not in frame
    await expire_holder_of_unasked_records(cluster)
    servers = get_replicas(cluster, SHARD_GROUP)
    member = await ScriptedMember(cluster).open_session()
    await member.claim_texts(create_texts("causes a checkpoint", 200))
    await cluster.wait_until(
        lambda: all(any(server.data_directory.glob("**/releases")) for server in servers)
    )
    await asyncio.sleep(1)
    for server in servers:
        server.kill(loses_power=True)
        server.start()


@register_scenario()
async def submit_prepared_update_after_takeover(cluster):
    holder = await ScriptedMember(cluster).open_session()
    request = await holder.prepare_update(TEXTS)
    successor = start_client(cluster, TEXTS[:1])
    await cluster.wait_until(lambda: successor.has_settled)
    verdict = await holder.router.call_leader(request)
    await asyncio.sleep(1)
    assert verdict.rejection == Rejection.SESSION_EXPIRED
    assert await holder.look_up_texts(TEXTS[1:]) == {TagState.UNCLAIMED}


async def race_requests(cluster, offset_count, create_renewing_member):
    """Send a renewal, a claim or a submit at each of many times around the end of a lease.

    Return whether each renewal succeeded, in the order of those times.
    """

    async def race_request(kind, number):
        member = create_renewing_member() if kind == "renew" else ScriptedMember(cluster)
        await member.open_session()
        expiry_time = cluster.scheduler.now + cluster.shape.lease_seconds
        request = await member.prepare_update(create_texts(f"{kind} {number}", 2))
        await asyncio.sleep(expiry_time - 0.1 + 0.015 * number - cluster.scheduler.now)
        with contextlib.suppress(SessionExpiredError):
            if kind == "submit":
                return kind, (await member.router.call_leader(request)).accepted
            await (member.renew_session() if kind == "renew" else member.claim_texts([f"late {number}"]))
            return kind, True
        return kind, False

    kinds = ("renew", "claim", "submit")
    numbers = range(offset_count)
    outcomes = await asyncio.gather(*(race_request(kind, number) for kind in kinds for number in numbers))
    assert set(outcomes) == {(kind, has_won) for kind in kinds for has_won in (True, False)}
    all_texts = [text for kind in kinds for number in numbers for text in create_texts(f"{kind} {number}", 2)]
    start_client(cluster, all_texts + create_texts("late", len(numbers)), delay_seconds_per_record=0)
    return [has_won for kind, has_won in outcomes if kind == "renew"]


@register_scenario(lease_seconds=2.0)
async def race_requests_against_expiry(cluster):
    """One member's overdue renewals do not stop the clock, so the leases end at most 0.34 s late."""
    member = ScriptedMember(cluster)
    await race_requests(cluster, 30, lambda: copy.copy(member))


@register_scenario(lease_seconds=2.0)
async def race_requests_against_expiry_with_a_paused_clock(cluster):
    """The renewals of 60 members, up to 0.8 s late, defer the expiries. One member's later ones do not."""
    members = [ScriptedMember(cluster) for _ in range(61)]
    outcomes = await race_requests(
        cluster, 90, lambda: members.pop() if members[1:] else copy.copy(members[0])
    )
    assert all(outcomes[:60]), "a lease ended during the deferral"


@register_scenario(progress_timeout_seconds=5.0)
async def renew_without_training(cluster):
    idler = start_client(cluster, TEXTS, delay_seconds_per_record=1e6)
    await asyncio.sleep(2)
    successor = start_client(cluster, TEXTS)
    await cluster.wait_until(lambda: successor.has_settled, timeout_seconds=30)
    idler.kill()


@register_scenario(progress_timeout_seconds=5.0)
async def block_holder_from_stores(cluster):
    holder = start_client(cluster, TEXTS)
    cluster.network.filter_frame = lambda source, _, frame: (
        source != holder.name or b"UploadChunk" not in frame
    )
    await asyncio.sleep(2)
    successor = start_client(cluster, TEXTS)
    await cluster.wait_until(lambda: successor.has_settled, timeout_seconds=30)


@register_scenario(lease_seconds=30.0)
async def slow_down_every_commit(cluster):
    await (await ScriptedMember(cluster).open_session()).claim_texts(TEXTS)
    waiter = start_client(cluster, TEXTS)
    while not waiter.has_settled:
        for server in cluster.servers.values():
            server.endpoint.loop.thread_stall_end = cluster.scheduler.now + 0.79
        await asyncio.sleep(0.79)
        assert cluster.scheduler.now < 60


@register_scenario()
async def run_leader_low_on_disk(cluster):
    cluster.find_leader(SHARD_GROUP).disk.get_free_bytes = lambda directory: 2**20
    client = start_client(cluster, TEXTS)
    await cluster.wait_until(lambda: client.has_settled, timeout_seconds=15)


# Replies and reads


@register_scenario(lease_seconds=10.0)
async def drop_reply_and_change_leader(cluster):
    member = await ScriptedMember(cluster).open_session()

    async def repeat_after_lost_reply(call, group):
        cluster.network.filter_frame = lambda source, destination, frame: destination != member.name
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(call(), 0.4)
        cluster.clear_faults()
        await fail_over(cluster, group)
        return await call()

    await member.look_up_texts(TEXTS)  # Finds the leader while replies still arrive.
    result = await repeat_after_lost_reply(lambda: member.claim_texts(TEXTS), SHARD_GROUP)
    assert (set(result.states), result.receipt.granted_count) == ({TagState.WON}, len(TEXTS))
    request = await member.prepare_update(TEXTS)
    await member.renew_session()
    verdict = await repeat_after_lost_reply(lambda: member.router.call_leader(request), LEDGER_GROUP)
    await asyncio.sleep(cluster.shape.lease_seconds + 1)
    assert await member.router.call_leader(request) == verdict
    assert verdict.accepted


@register_scenario()
async def retry_accepted_update(cluster):
    member = await ScriptedMember(cluster).open_session()
    request = await member.prepare_update(TEXTS)
    verdict = await member.router.call_leader(request)
    assert verdict.accepted
    assert await member.router.call_leader(request) == verdict


@register_scenario(lease_seconds=30.0)
async def claim_across_failover(cluster):
    holder, rival = [await ScriptedMember(cluster).open_session() for _ in range(2)]
    await holder.claim_texts(TEXTS)
    await fail_over(cluster, SHARD_GROUP)
    assert set((await rival.claim_texts(TEXTS)).states) == {TagState.CONTESTED}


@register_scenario(lease_seconds=30.0)
async def read_from_deposed_leader(cluster):
    member = await ScriptedMember(cluster).open_session()
    deposed = cluster.find_leader(SHARD_GROUP)
    await member.look_up_texts(TEXTS)
    isolate_node(cluster, deposed.peer.name)
    deposed.set_paused(True)
    await member.train_texts(TEXTS)
    while await member.look_up_texts(TEXTS) != {TagState.DONE}:
        await asyncio.sleep(0.1)
    deposed.set_paused(False)
    await asyncio.sleep(0.01)
    runtime, request = member.router.runtime, LookUpTags(0, compute_simulated_tags(TEXTS).tobytes())
    await probe_replica(runtime.network, runtime.observe_call, deposed.server.info, request)


@register_scenario(node_count=5)
async def compact_ledger_while_shard_is_down(cluster):
    member = await ScriptedMember(cluster).open_session()
    request = await member.prepare_update(TEXTS)
    for server in get_replicas(cluster, SHARD_GROUP)[:2]:
        server.kill(loses_power=True)
    assert (await member.router.call_leader(request)).accepted
    accepted_index = get_host(cluster.find_leader(LEDGER_GROUP)).get_status()[LEDGER_GROUP].commit_index
    async with (await ScriptedMember(cluster).open_session()).keep_renewing():
        # The killed servers are voters of the ledger too, so it keeps its log until that exceeds a snapshot.
        await asyncio.sleep(60)
        log = get_host(cluster.find_leader(LEDGER_GROUP))._get_replica(LEDGER_GROUP).core.log
        await cluster.wait_until(lambda: log.base.index > accepted_index)
    cluster.clear_faults()
    late_client = start_client(cluster, TEXTS)
    await cluster.wait_until(lambda: late_client.has_settled)
    assert get_verdicts(cluster, late_client) == []


# Crashes and disks


@register_scenario()
async def join_with_records_that_are_done_and_flushed(cluster):
    texts = create_texts("record", 300)
    first = start_client(cluster, texts, delay_seconds_per_record=0.01)
    await cluster.wait_until(lambda: first.has_settled)
    await cluster.wait_until(
        lambda: any(cluster.find_leader(SHARD_GROUP).data_directory.glob("**/done-*.run"))
    )
    await fail_over(cluster, SHARD_GROUP)  # The new leader's claim table has no recently done tags.
    start_client(cluster, texts, delay_seconds_per_record=0.01)


@register_scenario()
async def kill_inside_apply_flush_merge_and_snapshot(cluster):
    start_load(cluster, seconds=60)
    server = get_replicas(cluster, SHARD_GROUP)[1]

    async def crash_when(is_target):
        def observe_operation(path):
            if is_target(path, {frame.f_code.co_name for frame, _ in traceback.walk_stack(None)}):
                server.kill(loses_power=True)

        server.disk.observe_operation = observe_operation
        server.start()
        await cluster.wait_until(lambda: server.endpoint is None)

    await crash_when(lambda path, functions: "/done-" in path and "advance" not in functions)  # A flush.
    await crash_when(lambda path, functions: "/done-" in path and "advance" in functions)  # A merge.
    await asyncio.sleep(15)
    shutil.rmtree(server.data_directory)  # The leader has compacted its log, so this needs a snapshot.
    await crash_when(lambda path, functions: f"{SHARD_GROUP}/incoming/" in path)
    server.start()
    await cluster.wait_until(
        lambda: server.server and get_host(server).get_status()[SHARD_GROUP].role == "follower"
    )
    await cluster.wait_until(lambda: get_host(server).get_state_machine(SHARD_GROUP))
    done_index = get_host(server).get_state_machine(SHARD_GROUP)._storage.done
    done_index.add_tags = lambda tags, value: server.kill(loses_power=True)
    await cluster.wait_until(lambda: server.endpoint is None)


@register_scenario()
async def kill_while_snapshot_replaces_old_state(cluster):
    start_load(cluster, seconds=60)
    server = get_replicas(cluster, SHARD_GROUP)[1]
    await cluster.wait_until(lambda: any(server.data_directory.glob("**/done-*")))
    last_index = get_host(server).get_status()[SHARD_GROUP].last_index
    server.kill(loses_power=True)
    leader_core = get_host(cluster.find_leader(SHARD_GROUP))._get_replica(SHARD_GROUP).core
    # The load alone may end before it has filled a segment of the log.
    start_client(cluster, create_texts("filler", 600), records_per_update=50)
    await cluster.wait_until(lambda: leader_core.log.base.index > last_index)

    def observe_operation(path):
        if f"{SHARD_GROUP}/incoming/" in path:
            server.kill(loses_power=True)

    server.disk.observe_operation = observe_operation
    server.start()
    await cluster.wait_until(lambda: server.endpoint is None)


@register_scenario()
async def flip_bits_on_preferred_leader(cluster):
    """Nearly every file that is damaged 8 times is also truncated, which is easier to detect."""
    await damage_preferred_leader(cluster, truncation_probability=0.0)


@register_scenario()
async def damage_preferred_leader(cluster, **damage_options):
    """Raft hands leadership back to the preferred leader, so each damaged replica is favoured."""
    start_load(cluster, seconds=60)

    async def damage_files(group, pattern, damage_count=8):
        server = cluster.servers[cluster.router.topology.replicas[group][0]]

        def list_files():
            return sorted((server.data_directory / "groups" / group).glob(pattern))

        await asyncio.sleep(10)
        await cluster.wait_until(lambda: cluster.find_leader(group) is server)
        await cluster.wait_until(list_files)
        await asyncio.sleep(1)  # The first run file is not part of the state until its checkpoint ends.
        commit_index = get_host(server).get_status()[group].commit_index
        server.kill()
        segment_sizes = {path: path.stat().st_size for path in list_files() if path.suffix == ".segment"}
        for path in list_files() * damage_count:  # A single flip may hit unused space.
            if path.stat().st_size:
                damage_file(path, cluster.random, **damage_options)
        repair_count = count_log_lines(cluster, "repaired from its peers")
        is_truncated = any(path.stat().st_size < size for path, size in segment_sizes.items())
        server.start()
        if is_truncated and len(segment_sizes) == 1:  # It may be a valid older log, which needs no repair.
            await cluster.wait_until(lambda: cluster.find_leader(group) is server)
            assert get_host(server).get_status()[group].last_index > commit_index
        else:
            await cluster.wait_until(
                lambda: count_log_lines(cluster, "repaired from its peers") > repair_count
            )

    await damage_files(SHARD_GROUP, "state/**/done-*")
    await damage_files(SHARD_GROUP, "log/0*")
    await damage_files(SHARD_GROUP, "log/metadata")
    await damage_files(LEDGER_GROUP, "state/*", damage_count=32)  # Most of a small database is unused space.


@register_scenario(settings=SMALL_SETTINGS | {"index": {"scrub_interval_seconds": 60.0}})
async def request_snapshot_from_damaged_leader(cluster):
    """Damage that no read or scrub has found yet must not spread to another replica."""
    start_load(cluster, seconds=5)
    await cluster.wait_until(lambda: all(client.has_settled for client in cluster.clients))
    await asyncio.sleep(10)
    leader, follower, _ = get_replicas(cluster, SHARD_GROUP)
    for path in (leader.data_directory / "groups" / SHARD_GROUP).glob("state/holders-*"):
        with path.open("r+b") as run_file:
            run_file.seek(-100, os.SEEK_END)
            run_file.write(b"damage")
    follower.kill()
    shutil.rmtree(follower.data_directory)
    follower.start()
    await asyncio.sleep(150)
    assert get_host(leader).get_status()[SHARD_GROUP].damage_count == 1
    assert get_host(follower).get_status()[SHARD_GROUP].damage_count == 0


@register_scenario(node_count=1)
async def remove_checkpoint_of_sole_voter(cluster):
    """The runs are the only copy of the done tags, so they must outlive a missing checkpoint."""
    client = start_client(cluster, create_texts("record", 200), records_per_update=4)
    await cluster.wait_until(lambda: client.has_settled)
    (server,) = get_replicas(cluster, SHARD_GROUP)
    server.kill()
    checkpoint_name = f"groups/{SHARD_GROUP}/state/checkpoint"
    checkpoint_data = (server.data_directory / checkpoint_name).read_bytes()
    (server.data_directory / checkpoint_name).unlink()
    server.start()
    await asyncio.sleep(5)
    server.kill()
    (server.data_directory / checkpoint_name).write_bytes(checkpoint_data)
    server.start()
    await wait_for_leaders(cluster)
    assert get_host(server).get_status()[SHARD_GROUP].damage_count == 0


@register_scenario(node_count=4, settings=SMALL_SETTINGS | {"healing": {"failure_timeout_seconds": 30.0}})
async def find_damage_while_peer_is_destroyed(cluster):
    """One intact voter of three is left. A spare cannot help, but an empty replacement does."""
    start_load(cluster, seconds=5)
    await cluster.wait_until(lambda: all(client.has_settled for client in cluster.clients))
    destroyed, damaged, _ = get_replicas(cluster, SHARD_GROUP)
    destroyed.kill(loses_power=True)
    shutil.rmtree(destroyed.data_directory)
    await asyncio.sleep(5)
    get_host(damaged).report_corruption(SHARD_GROUP, CorruptionError("a run does not match its checksum"))
    await asyncio.sleep(90)
    assert cluster.find_leader(SHARD_GROUP) is None
    destroyed.start()
    await cluster.wait_until(lambda: cluster.find_leader(SHARD_GROUP), timeout_seconds=30)
    late_client = start_client(cluster, create_texts("shared", 100))
    await cluster.wait_until(lambda: late_client.has_settled)
    assert get_verdicts(cluster, late_client) == []


async def restart_with_lost_writes(cluster, replace_data):
    """Two replicas commit a claim. One of them then forgets it while the other is down."""
    holder, restored, lagging = get_replicas(cluster, SHARD_GROUP)
    backup_directory = restored.directory.with_name("backup")
    shutil.copytree(restored.data_directory, backup_directory)
    isolate_node(cluster, lagging.peer.name)
    member = await ScriptedMember(cluster).open_session()
    await member.train_texts(TEXTS)
    holder.kill()
    restored.kill()
    shutil.rmtree(restored.data_directory)
    replace_data(backup_directory, restored.data_directory)
    cluster.network.blocked_links.clear()
    restored.start()
    outage_start = cluster.scheduler.now
    start_client(cluster, TEXTS)
    await asyncio.sleep(15)
    cluster.outages.append((outage_start, cluster.scheduler.now))
    assert cluster.find_leader(SHARD_GROUP) is None


@register_scenario(lease_seconds=10.0)
async def restart_old_disk_while_peer_is_down(cluster):
    await restart_with_lost_writes(cluster, shutil.copytree)


@register_scenario(lease_seconds=10.0)
async def restart_empty_disk_while_peer_is_down(cluster):
    await restart_with_lost_writes(cluster, lambda backup_directory, data_directory: None)


@register_scenario(node_count=4, settings=SMALL_SETTINGS | {"healing": {"failure_timeout_seconds": 2.0}})
async def delete_control_file_after_ledger_moved(cluster):
    """The ledger waits for a voter that the topology in that voter's node.toml does not assign to it."""
    initial_replicas = get_replicas(cluster, LEDGER_GROUP)
    initial_replicas[1].kill()
    await asyncio.sleep(30)
    await cluster.router.refresh_topology()
    replicas = get_replicas(cluster, LEDGER_GROUP)
    (new_replica,) = (server for server in replicas if server not in initial_replicas)
    for server in replicas:
        server.kill(loses_power=True)
    get_control_path(new_replica.directory, new_replica.name).unlink()
    cluster.clear_faults()
    await cluster.wait_until(lambda: cluster.find_leader(LEDGER_GROUP), timeout_seconds=30)


@register_scenario(shard_count=2)
async def cut_power_to_everything(cluster):
    start_load(cluster)
    for _ in range(4):
        await asyncio.sleep(4)
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        cluster.clear_faults()


@register_scenario(lease_seconds=300.0)
async def cut_power_after_each_reply(cluster):
    holder, rival = [await ScriptedMember(cluster).open_session() for _ in range(2)]
    for text in TEXTS:
        await holder.claim_texts([text])
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        cluster.clear_faults()
        assert set((await rival.claim_texts([text])).states) == {TagState.CONTESTED}


@register_scenario(lease_seconds=300.0, settings={})
async def cut_power_after_each_verdict(cluster):
    """Each acceptance is the last entry of the ledger's log when the power fails."""
    member = await ScriptedMember(cluster).open_session()
    for text in TEXTS[:6]:
        request = await member.prepare_update([text])
        cluster.network.filter_frame = functools.partial(cut_power_at_verdict, cluster, member)
        assert (await member.router.call_leader(request)).accepted
        cluster.clear_faults()


def cut_power_at_verdict(cluster, member, source, destination, frame):
    if destination == member.name and b"update_number" in frame:
        for server in cluster.servers.values():
            cluster.loop.call_soon(server.kill, True)
    return True


# Stores and aggregators


@register_scenario(aggregator_count=2)
async def race_and_kill_aggregators(cluster):
    start_load(cluster, seconds=30)

    async def interrupt_publication(inject_fault):
        """Stop whichever aggregator has written a version, before the ledger hears of it."""
        publishers = []

        def intercept_publication(source, destination, frame):
            if b"PublishModelVersion" in frame and not publishers:
                publishers.extend(cluster.get_node_servers(source))
                return False
            return True

        cluster.network.filter_frame = intercept_publication
        await cluster.wait_until(lambda: publishers)
        inject_fault(publishers[0])
        stalled_model = await cluster.router.call_leader(GetModelVersion())
        await asyncio.sleep(5)
        assert (await cluster.router.call_leader(GetModelVersion())).version > stalled_model.version
        cluster.clear_faults()

    for _ in range(2):
        await interrupt_publication(lambda aggregator: aggregator.set_paused(True))
        await interrupt_publication(lambda aggregator: aggregator.kill())


@register_scenario()
async def delete_data_of_each_running_store(cluster):
    cluster.get_node_servers("aggregator-1")[0].kill()
    start_load(cluster, seconds=5)
    await asyncio.sleep(3)
    for node in cluster.nodes:
        shutil.rmtree(cluster.servers[f"{node}-store"].data_directory)
        await asyncio.sleep(10)


@register_scenario()
async def wipe_each_store_before_aggregation(cluster):
    cluster.get_node_servers("aggregator-1")[0].kill()
    start_load(cluster)
    for node in cluster.nodes:
        await asyncio.sleep(5)
        store = cluster.servers[f"{node}-store"]
        store.kill()
        shutil.rmtree(store.data_directory)
        store.start()


async def wipe_stores_while_request_is_delayed(cluster, request_name):
    """Stores repair only the blobs that the ledger names, so receipts can outlive every copy."""
    cluster.network.filter_frame = lambda source, destination, frame: request_name not in frame
    start_client(cluster, TEXTS, records_per_update=len(TEXTS), delay_seconds_per_record=0)
    await asyncio.sleep(3)
    for node in cluster.nodes:
        store = cluster.servers[f"{node}-store"]
        store.kill()
        shutil.rmtree(store.data_directory)
        store.start()
        await asyncio.sleep(8)


@register_scenario()
async def wipe_each_store_between_upload_and_acceptance(cluster):
    await wipe_stores_while_request_is_delayed(cluster, b"AcceptUpdate")


@register_scenario()
async def wipe_each_store_between_upload_and_publication(cluster):
    await wipe_stores_while_request_is_delayed(cluster, b"PublishModelVersion")


async def submit_after_stores_restart(cluster, is_wiped, has_failover):
    """A member pauses between its upload and its request, while its lease is renewed."""
    cluster.get_node_servers("aggregator-1")[0].kill()
    member = await ScriptedMember(cluster).open_session()
    async with member.keep_renewing():
        await member.train_texts(create_texts("earlier", 5))  # The leader now knows the incarnations.
        request = await member.prepare_update(TEXTS)
        for node in cluster.nodes:
            store = cluster.servers[f"{node}-store"]
            store.kill()
            if is_wiped:
                shutil.rmtree(store.data_directory)
            store.start()
            await asyncio.sleep(3)
        if has_failover:
            await fail_over(cluster)
        with contextlib.suppress(*[ConflictError] if is_wiped else []):
            assert (await member.router.call_leader(request)).accepted


@register_scenario()
async def submit_receipts_of_wiped_stores(cluster):
    await submit_after_stores_restart(cluster, is_wiped=True, has_failover=False)


@register_scenario(node_count=5)
async def submit_receipts_of_wiped_stores_to_a_new_leader(cluster):
    await submit_after_stores_restart(cluster, is_wiped=True, has_failover=True)


@register_scenario()
async def submit_receipts_of_restarted_stores(cluster):
    await submit_after_stores_restart(cluster, is_wiped=False, has_failover=False)


@register_scenario(shard_count=2)
async def wipe_each_node_as_soon_as_the_last_has_recovered(cluster):
    start_load(cluster)
    await asyncio.sleep(3)

    def has_recovered(server):
        status = server.server.get_status()
        if server.config.is_gateway:
            return True
        if server.server.registry is None:
            return status.metrics["is_synchronized"] and not status.metrics["missing_blob_count"]
        roles = [replica.role for replica in get_host(server).get_status().values()]
        return roles and set(roles) <= {"follower", "leader"}

    for node in cluster.nodes * 3:
        servers = cluster.get_node_servers(node)
        for server in servers:
            server.kill(loses_power=True)
            shutil.rmtree(server.data_directory)
            server.start()
        await asyncio.sleep(0.1)
        await cluster.wait_until(lambda servers=servers: all(map(has_recovered, servers)))
