"""Decides whether the logs of all stopped servers are one history of this run. It does no I/O.

Logs of releases up to 0.3.0 have no run id and no branch markers. Where their content leaves a doubt, the
operator resolves it, by emptying a node or by a statement about it. A *confirmed* node's data is this run's.
A *preferred* node's log may replace the others.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from bodega.migrations.messages import LogSummary, NodeData
from bodega.protocol.topology import Topology

_EMPTY_NODE_REMEDY = "Move the whole data/ away on each node that was restored from a copy."


def list_identity_problems(
    nodes: Mapping[str, NodeData], started_nodes: Collection[str], confirmed_nodes: Collection[str]
) -> list[str]:
    """`started_nodes` have a log entry beyond the first, which `init` writes alike for every run."""
    if foreign_nodes := [name for name, data in nodes.items() if data.has_foreign_data]:
        return [f"The data of {', '.join(foreign_nodes)} is from another run. Move its whole data/ away."]
    if names := [
        name
        for name, data in nodes.items()
        if name in started_nodes and not data.has_own_data and name not in confirmed_nodes
    ]:
        return [
            f"No shard on {', '.join(names)} has saved a checkpoint, so nothing shows which run the data is "
            "from. Move the whole data/ away where it is from another run. If it is this run's, add "
            f"`{_format_options('--confirm', names)}`."
        ]
    return []


def list_history_problems(
    topology: Topology, logs: Mapping[str, Mapping[str, LogSummary]], preferred_nodes: Collection[str]
) -> list[str]:
    """`logs` is by group and process name. Groups with the same problem share one description."""
    groups_by_problem = defaultdict(list)
    for group in topology.replicas:
        for problem in _iter_group_problems(topology, logs.get(group, {}), preferred_nodes):
            groups_by_problem[problem].append(group)
    return [f"{', '.join(groups)}: {problem}" for problem, groups in groups_by_problem.items()]


def _iter_group_problems(
    topology: Topology, logs: Mapping[str, LogSummary], preferred_nodes: Collection[str]
) -> Iterator[str]:
    def list_nodes(process_names: Iterable[str]) -> list[str]:
        return sorted({topology.processes[name].node for name in process_names})

    if not logs:
        yield "no server has an intact log. Put back the data/ of a server that has one."
        return
    if unknown_voters := sorted({*max(logs.values(), key=get_position).voters} - {*topology.processes}):
        yield (
            f"cluster.toml lacks the voters {', '.join(unknown_voters)}. Use the cluster.toml that belongs "
            "to this data; `bodega status` of the earlier release updates it from the running cluster."
        )
        return
    pairs = list(itertools.permutations(logs, 2))
    if conflicts := [(a, b) for a, b in pairs if _have_conflicting_entries(logs[a], logs[b])]:
        name = max(logs, key=lambda name: sum(name == first for first, _ in conflicts))
        others = list_nodes(second for first, second in conflicts if first == name)
        yield (
            f"the log on {topology.processes[name].node} has other entries than on {', '.join(others)} at "
            f"the same term and index, so one is from an audited or started copy. {_EMPTY_NODE_REMEDY}"
        )
        return
    candidates = [name for name in logs if topology.processes[name].node not in preferred_nodes]
    if overwrites := [(a, b) for a, b in pairs if a in candidates and _overwrites_entries(logs[a], logs[b])]:
        nodes = list_nodes(first for first, _ in overwrites)
        yield (
            f"the log on {', '.join(nodes)} would overwrite entries on "
            f"{', '.join(list_nodes(second for _, second in overwrites))}. Either it is from a copy that was "
            f"audited or started, or those entries were never committed. {_EMPTY_NODE_REMEDY} If none was, "
            f"add `{_format_options('--prefer', nodes)}`."
        )
    elif nodes := list_nodes(name for name in candidates if not _has_possible_majority(logs[name], logs)):
        yield (
            f"the log on {', '.join(nodes)} has entries that no majority of these servers took part in. If "
            "it is from a copy that was audited or started, move its whole data/ away. If the others were "
            f"restored from an older copy, add `{_format_options('--prefer', nodes)}`."
        )


def get_position(log: LogSummary) -> tuple[int, int]:
    """Raft keeps the log with the highest position."""
    return log.terms[-1], log.last_index


def _have_conflicting_entries(first: LogSummary, second: LogSummary) -> bool:
    """Within one history, an index and a term identify an entry, whether or not it is committed."""
    first_index = max(first.base_index, second.base_index) + 1
    columns = (
        values[first_index - log.base_index :]
        for log in (first, second)
        for values in (log.terms, log.digests)
    )
    return any(
        term == other_term and digest != other_digest
        for term, digest, other_term, other_digest in zip(*columns, strict=False)
    )


def _overwrites_entries(log: LogSummary, other: LogSummary) -> bool:
    """Tell whether Raft prefers `log` although it lacks the last command or membership of `other`."""
    if get_position(log) <= get_position(other):
        return False
    offset = next((offset for offset in reversed(range(len(other.digests))) if other.digests[offset]), 0)
    index, term = other.base_index + offset, other.terms[offset]
    if index < log.base_index:
        return term > log.terms[0]
    return index > log.last_index or term != log.terms[index - log.base_index]


def _has_possible_majority(log: LogSummary, logs: Mapping[str, LogSummary]) -> bool:
    """A majority has voted in the last term of `log`, and one holds its base. A lost log may be in both."""
    voter_logs = [logs[voter] for voter in log.voters if voter in logs]
    absent_count = max(
        sum(other.current_term < log.terms[-1] for other in voter_logs),
        sum(other.last_index < log.base_index for other in voter_logs),
    )
    return 2 * absent_count < len(log.voters)


def _format_options(option: str, nodes: Iterable[str]) -> str:
    return " ".join(f"{option} {node}" for node in nodes)
