"""Detects forks among logs that a release up to 0.3.0 wrote, and that therefore have no markers.

An entry is committed once a majority has written it during the entry's own term. Every later leader has it.
So a log that went on without such an entry is another history, such as a backup that was started.
"""

from collections.abc import Mapping

from bodega.raft.messages import LogPosition, LogSummary, Membership


def have_conflicting_commands(log: LogSummary | None, other: LogSummary | None) -> bool:
    """Within one history, a term and an index identify a command, whether or not it is committed."""
    if log is None or other is None:
        return False
    digests = dict(other.first_commands)
    return any(digests.get(position, digest) != digest for position, digest in log.first_commands)


def list_skipped_positions(log: LogSummary, reference: LogSummary) -> list[LogPosition]:
    """Return the `accepted_positions` of `reference` that `log` lacks, if `log` could replace them."""
    if log.first_marker_index is None and log.term_ends[-1:] <= reference.term_ends[-1:]:
        return []
    return [position for position in reference.accepted_positions if _lacks_entry(log, position)]


def _lacks_entry(log: LogSummary, position: LogPosition) -> bool:
    term, index = position
    if log.first_marker_index is not None and log.first_marker_index <= index:
        return True
    first_term, first_end_index = log.term_ends[0]
    if term < first_term:  # `term_ends` omits the entries before `first_term`.
        return first_end_index <= index
    return dict(log.term_ends).get(term, 0) < index


def list_forked_replicas(logs: Mapping[str, LogSummary], membership: Membership) -> tuple[str, ...]:
    """Return the names in `logs` that went on without an entry which a majority of the voters accepted."""
    voter_logs = [logs[voter] for voter in membership.voters if voter in logs]
    names = []
    for name, log in sorted(logs.items()):
        # Voters with a skipped position in the same term all hold the lowest of those positions.
        terms = [term for reference in voter_logs for term, _ in list_skipped_positions(log, reference)]
        if any(terms.count(term) >= membership.majority_count for term in terms):
            names.append(name)
    return tuple(names)
