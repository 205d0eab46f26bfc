"""What `bodega status` concludes from given answers of the processes."""

import asyncio
import socket
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.cli.status import _format_status
from bodega.cluster.health.diagnosis import Diagnosis
from bodega.cluster.health.status import Observation, _build_status, fetch_confirmed_status
from bodega.node.retransmissions import read_segment_counts
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import AccessDeniedError, FormatVersionError
from bodega.protocol.process_messages import GroupStatus, ProcessStatus
from bodega.transport.peer_authentication import PeerVersionError

LEADER = "server-1-registry-1"


def build_poll(topology, node_metrics=None, shard_metrics=None, ledger_metrics=None, silent_names=()):
    poll = StatusPoll()
    for name, process in topology.processes.items():
        replica = {"role": "leader" if name == LEADER else "follower", "leader": LEADER}
        replica |= {"has_replayed_log": True, "voters": topology.replicas["ledger"]}
        metrics = {"has_read_ledger": 1} | (shard_metrics or {})
        groups = {
            group: GroupStatus(
                replica, ledger_metrics or {"session_count": 0} if group == "ledger" else metrics
            )
            for group, voters in topology.replicas.items()
            if name in voters
        }
        process_metrics = {"disk_sync_seconds": 0.002, "tcp_retransmitted_fraction": 0.01}
        process_metrics |= (node_metrics or {}).get(process.node, {})
        if name not in silent_names:
            poll.add_status(name, ProcessStatus(1, 0.0, 2**40, 1, process_metrics, groups))
    return poll


@pytest.fixture
def describe_problems(create_cluster):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    topology = cluster.read_topology()

    def describe_with_metrics(*arguments, **options):
        poll = build_poll(topology, *arguments, **options)
        problems = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
        return [problem.description for problem in problems if "did not confirm" not in problem.description]

    return describe_with_metrics


def test_a_slow_node_is_named_unless_all_are_as_slow(describe_problems):
    assert describe_problems() == []
    slow_disk, packet_loss = {"disk_sync_seconds": 0.45}, {"tcp_retransmitted_fraction": 0.2}
    assert describe_problems({"server-3": packet_loss}) == []  # Its own check finds only congestion.
    packet_loss["defect_count"] = 1.0  # As release 0.6.0 reports it.
    assert describe_problems({"server-2": slow_disk, "server-3": packet_loss}) == [
        "server-2 has a slow disk: a sync takes 0.45 s.",
        "server-3 loses packets: it retransmits 20% of its TCP segments.",
    ]
    assert (
        describe_problems(dict.fromkeys(["server-1", "server-2", "server-3", "aggregator"], slow_disk)) == []
    )


@pytest.mark.parametrize(("slow_count", "expected_removals"), [(1, [True]), (2, [False, False]), (3, [])])
def test_removal_is_advised_only_for_a_minority_of_servers(create_cluster, slow_count, expected_removals):
    cluster = create_cluster(shard_count=1)  # With key nodes, the servers are not most of the nodes.
    topology = cluster.read_topology()
    metrics = {f"server-{index + 1}": {"disk_sync_seconds": 0.15} for index in range(slow_count)}
    diagnosis = Diagnosis(cluster, topology, build_poll(topology, node_metrics=metrics), topology.processes)
    problems = [
        problem for problem in diagnosis.list_problems(None, None) if "slow disk" in problem.description
    ]
    assert ["node remove" in problem.action for problem in problems] == expected_removals


def test_two_spellings_of_a_zone_are_reported(create_cluster):
    cluster = create_cluster(shard_count=1)
    topology, zones = cluster.read_topology(), {"server-1": "north", "server-2": "North"}
    processes = {name: replace(p, zone=zones.get(p.node, "south")) for name, p in topology.processes.items()}
    topology = replace(topology, processes=processes)
    problems = Diagnosis(cluster, topology, build_poll(topology), processes).list_problems(None, None)
    assert any("North" in problem.description for problem in problems)


def test_retransmissions_are_no_reason_to_remove_a_server(create_cluster):
    cluster = create_cluster(shard_count=1)
    topology = cluster.read_topology()
    poll = build_poll(
        topology, node_metrics={"server-2": {"tcp_retransmitted_fraction": 0.16, "defect_count": 1.0}}
    )
    problems = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
    [action] = [problem.action for problem in problems if "retransmits" in problem.description]
    assert "bandwidth" in action
    assert "node remove" not in action


def test_a_leader_that_answers_late_is_not_reported_as_missing(describe_problems):
    assert describe_problems(silent_names=[LEADER]) == [
        f"Running but not responding (starting, paused or overloaded): {LEADER}."
    ]


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ({"ledger_metrics": {"aggregation_lag_seconds": 82.4}}, "has waited 82 s for the model"),
        ({"node_metrics": {"server-1": {"is_refusing_updates": 1}}}, "Refusing updates: server-1"),
        (
            {"shard_metrics": {"is_behind_ledger": 1, "has_read_ledger": 0}},
            "older than the ledger's: shard-0",
        ),
        (
            {"shard_metrics": {"lost_tag_count": 1200}},
            "1,200 records of accepted updates may be trained twice",
        ),
    ],
)
def test_refusals_and_losses_are_problems(describe_problems, arguments, expected_text):
    (description,) = describe_problems(**arguments)
    assert expected_text in description


def test_sent_segments_are_counted():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        for _ in range(7):
            sender.send(bytes(100))
            receiver.recv(100)
        receiver.send(b"a")  # It acknowledges everything.
        sender.recv(1)
        transport = asyncio.Transport({"socket": sender})
        resent_count, sent_count = read_segment_counts(transport)
    assert sent_count - resent_count == 7


def test_a_node_certificate_that_expires_soon_is_a_problem(describe_problems):
    assert not describe_problems({"server-2": {"certificate_expiry_unix_time": time.time() + 90 * 86400}})
    (description,) = describe_problems({"server-2": {"certificate_expiry_unix_time": time.time() + 86400}})
    assert description.startswith("Certificates expire")
    assert "server-2" in description


def test_a_lagging_replica_is_named(describe_problems, monkeypatch):
    lagging_replica = ("shard-0", "server-3-registry-1")
    monkeypatch.setattr(StatusPoll, "is_lagging", lambda _, *replica: replica == lagging_replica)
    assert describe_problems() == ["Catching up: shard-0 on server-3-registry-1."]


def test_a_voter_that_was_restored_after_an_empty_start_is_not_listed_as_empty(create_cluster):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    topology, poll = cluster.read_topology(), StatusPoll()
    restored_name, *empty_names = voters = topology.replicas["ledger"]
    for name in voters:
        waiting_for = empty_names if name == restored_name else voters
        replica = {"role": "recovering", "is_unrepairable": True, "waiting_for": waiting_for}
        poll.add_status(name, ProcessStatus(1, 0.0, 2**40, 1, {}, {"ledger": GroupStatus(replica, {})}))
    problem, *_ = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
    assert f"ledger: {', '.join(sorted(empty_names))} started empty" in problem.description


@pytest.mark.parametrize(
    ("role", "cut_off_count", "is_serving", "expected_text"),
    [
        ("gateway", 2, True, "No connection between nodes that respond: server-1 to server-1, server-1 to"),
        ("gateway", 3, False, "No connection between nodes"),
        ("store", 1, True, "without contact to the ledger's leader: server-1-store."),
        ("store", 2, False, "server-1-store, server-2-store."),
    ],
)
def test_a_partition_is_an_outage_if_it_blocks_every_upload(
    create_cluster, role, cut_off_count, is_serving, expected_text
):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    topology = cluster.read_topology()
    poll = build_poll(topology, {"aggregator": {"model_version": 0}})
    for number in range(1, cut_off_count + 1):
        process_status = poll.statuses[f"server-{number}-{role}"]
        if role == "gateway":
            process_status.silent_peers = topology.active_stores
        else:
            process_status.metrics["has_lost_ledger_contact"] = 1
    for process_status in poll.statuses.values():
        process_status.uptime_seconds = 60
    status = _build_status(cluster, topology, poll, None, None)
    assert status.is_serving == is_serving
    assert expected_text in status.problems[0].description


@pytest.mark.parametrize("error_type", [FormatVersionError, PeerVersionError])
def test_a_process_of_another_release_is_named_as_such(create_cluster, error_type):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    poll = build_poll(topology := cluster.read_topology())
    poll.remove_status("server-3-store", error_type("upgrade bodega"))
    problem, *_ = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
    assert problem.description.endswith("another protocol version than this command: server-3-store.")


@pytest.mark.parametrize("silent_names", [[], ["server-3-store"], ["server-2-store", "server-3-store"]])
@pytest.mark.parametrize("full_nodes", [[], ["server-1"], ["server-1", "server-2"]])
@pytest.mark.parametrize("metric_name", ["lacks_update_space", "is_disk_full", "has_hung_reads"])
def test_full_disks_are_an_outage_if_they_block_every_upload(
    create_cluster, monkeypatch, full_nodes, silent_names, metric_name
):
    monkeypatch.setattr("bodega.cluster.health.status._CONFIRMATION_SECONDS", 0.2)
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    metrics = {"aggregator": {"model_version": 0}} | {node: {metric_name: 1} for node in full_nodes}
    poll = build_poll(
        topology := cluster.read_topology(), metrics, {"done_tag_count": 0}, silent_names=silent_names
    )
    observation = Observation(_build_status(cluster, topology, poll, None, None), poll, mock.Mock())
    monkeypatch.setattr(
        "bodega.cluster.health.status._observe_through_router", mock.AsyncMock(return_value=observation)
    )
    assert asyncio.run(fetch_confirmed_status(cluster)).is_serving == (len(full_nodes + silent_names) <= 1)


@pytest.mark.parametrize("may_be_intact", [False, True])
def test_remedy_for_data_that_will_be_reopened_is_to_wait(create_cluster, may_be_intact):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    topology, poll = cluster.read_topology(), StatusPoll()
    for name in (voters := topology.replicas["ledger"]):
        replica = {
            "role": "recovering",
            "is_unrepairable": True,
            "waiting_for": voters,
            "may_be_intact": may_be_intact,
        }
        poll.add_status(name, ProcessStatus(1, 0.0, 2**40, 1, {}, {"ledger": GroupStatus(replica, {})}))
    problem, *_ = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
    assert ("repair the disk and wait" in problem.action) == may_be_intact


@pytest.mark.parametrize(
    ("metrics", "replica"),
    [
        ({"is_disk_failing": 1}, {"role": "follower", "last_index": 5}),
        ({}, {"role": "stopped", "error": "No space left on device"}),
    ],
)
def test_group_without_working_disks_is_neither_electing_nor_empty(create_cluster, metrics, replica):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    topology, poll = cluster.read_topology(), StatusPoll()
    for name in topology.replicas["ledger"]:
        groups = dict.fromkeys(topology.replicas, GroupStatus(replica, {}))
        poll.add_status(name, ProcessStatus(1, 0.0, 2**40, 1, metrics, groups))
    problem, *_ = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
    assert "cannot use their disks" in problem.description


def test_status_shows_when_a_failed_process_loses_its_data(create_cluster):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    poll = build_poll(topology := cluster.read_topology(), silent_names=["server-2-store"])
    poll.statuses[LEADER].replacement_delays = {"server-2-store": 239.8, "server-3-store": 100.0}
    text = _format_status(_build_status(cluster, topology, poll, None, None))
    (line,) = (line for line in text.splitlines() if "data moves" in line)
    assert line.startswith("server-2-store")
    assert line.endswith("down, data moves in 240 s")


@pytest.mark.parametrize(
    ("is_directory", "expected_advice"), [(True, "node renew"), (False, "operator refresh")]
)
def test_advice_for_a_refused_certificate_suits_the_operators_file(
    create_cluster, is_directory, expected_advice
):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    topology, poll = cluster.read_topology(), StatusPoll()
    poll.errors |= dict.fromkeys(topology.processes, AccessDeniedError("another run"))
    with mock.patch.object(type(cluster), "is_directory", is_directory):
        problems = Diagnosis(cluster, topology, poll, topology.processes).list_problems(None, None)
    assert expected_advice in str(problems)


def test_a_node_that_fails_its_trials_is_named_with_both_rates(describe_problems):
    metrics = {"slow_disk_bytes_per_second": 30 * 2**20, "reference_disk_bytes_per_second": 410 * 2**20}
    assert describe_problems({"server-2": metrics}) == [
        "server-2 is slow: it writes to its disk at 30.0 MiB/s, and its peers 410.0 MiB/s in the same test."
    ]


@pytest.mark.parametrize(
    ("name", "values", "expected_text"),
    [
        ("cpu_core_count", (0.1, 3.9), "gets 0.10 cores, and its peers 3.90 cores"),
        ("inbound_link_bytes_per_second", (2**20, 2**27), "receives 1.0 MiB/s, and its peers 128.0 MiB/s"),
        ("delay_seconds", (0.066, 0.0), "delays the average request by 66 ms, and its peers 0 ms"),
    ],
)
def test_each_resource_is_described_in_its_unit(describe_problems, name, values, expected_text):
    metrics = dict(zip((f"slow_{name}", f"reference_{name}"), values, strict=True))
    assert describe_problems({"server-2": metrics}) == [
        f"server-2 is slow: it {expected_text} in the same test."
    ]
