"""The comparison of a group's logs. An entry is a term and a digest, which is 0 without a command."""

import pytest

from bodega.migrations.cluster.log_checks import list_history_problems
from bodega.migrations.messages import LogSummary
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology

VOTERS = tuple("abc")
TOPOLOGY = Topology(
    1, {name: ProcessInfo(name, name, ProcessRole.REGISTRY, "") for name in VOTERS}, {"ledger": list(VOTERS)}
)
BACKUP = [(0, 0), (1, 10), (2, 0), (2, 20)]
CONTINUATION = [(3, 0), (3, 30)]
AUDIT = [(3, 0), (4, 0)]


def summarize_log(tail, base_index=0, current_term=0, voters=VOTERS):
    terms, digests = zip(*(BACKUP + tail)[base_index:], strict=True)
    return LogSummary(max(current_term, terms[-1]), voters, base_index, list(terms), [0, *digests[1:]])


def list_problems(logs, preferred_nodes=""):
    summaries = [log if isinstance(log, LogSummary) else summarize_log(log) for log in logs]
    return list_history_problems(
        TOPOLOGY, {"ledger": dict(zip("cab", summaries, strict=False))}, preferred_nodes
    )


@pytest.mark.parametrize(
    "logs",
    [
        pytest.param([CONTINUATION, CONTINUATION, []], id="lagging follower"),
        pytest.param([CONTINUATION, []], id="lagging follower and lost voter"),
        pytest.param([CONTINUATION, summarize_log([], current_term=3), []], id="unreplicated term"),
        pytest.param([[(4, 0), (4, 40)], [(4, 0)], [(3, 0)]], id="uncommitted entry without a command"),
        pytest.param([summarize_log(CONTINUATION, 5), CONTINUATION, []], id="compacted log"),
    ],
)
def test_one_history_needs_no_decision(logs):
    assert list_problems(logs) == []


@pytest.mark.parametrize(
    "logs",
    [
        pytest.param([AUDIT, CONTINUATION, CONTINUATION], id="entry on a majority"),
        pytest.param([AUDIT, CONTINUATION, []], id="entry on one remaining voter"),
        pytest.param([AUDIT, CONTINUATION], id="lost voter"),
        pytest.param([[(3, 31)], [(2, 21)], []], id="trial upgrade"),
        pytest.param([AUDIT, summarize_log([*CONTINUATION, (3, 31)], 6), []], id="compacted original"),
        pytest.param([CONTINUATION, [], []], id="copy that only adds entries"),
        pytest.param(
            [summarize_log([(3, 0), (3, 31), (3, 32)], 6), CONTINUATION, CONTINUATION], id="compacted copy"
        ),
    ],
)
def test_log_that_may_be_a_fork_wins_only_if_its_node_is_preferred(logs):
    (problem,) = list_problems(logs, preferred_nodes="ab")
    assert "`--prefer c`" in problem
    assert list_problems(logs, preferred_nodes="abc") == []


@pytest.mark.parametrize("tail", [[(3, 0), (3, 31)], [(3, 31)]])
def test_different_entries_at_one_term_and_index_cannot_be_preferred(tail):
    (problem,) = list_problems([tail, CONTINUATION, CONTINUATION], preferred_nodes="abc")
    assert "the log on c has other entries than on a, b" in problem


def test_voter_that_the_operator_does_not_know_is_a_problem():
    (problem,) = list_problems([summarize_log(CONTINUATION, voters=tuple("acd")), [], []])
    assert "lacks the voters d" in problem
