"""Compares the histories of two logs by their markers.

Old disks that are all the voters of an earlier membership can elect a leader among themselves. That forks the
log, and both branches use the same terms and indexes, so Raft's own comparisons no longer tell them apart.
"""

from bodega.raft.messages import Branch, BranchMarker


def lacks_committed_marker(branch: Branch, reference: Branch) -> bool:
    """Then `branch` cannot be the log of a current leader, whatever its term."""
    markers = _list_exclusive_markers(reference, branch)
    return bool(markers) and markers[0].index <= reference.commit_index


def lacks_voter_change(branch: Branch, reference: Branch) -> bool:
    return any(marker.changes_voters for marker in _list_exclusive_markers(reference, branch))


def _lacks_committed_voter_change(branch: Branch, reference: Branch) -> bool:
    markers = _list_exclusive_markers(reference, branch)
    return any(marker.changes_voters and marker.index <= reference.commit_index for marker in markers)


def has_diverged(branch: Branch, reference: Branch) -> bool:
    """Tell whether `branch` went on without a committed marker of `reference`, instead of only lagging."""
    return lacks_committed_marker(branch, reference) and (
        bool(_list_exclusive_markers(branch, reference)) or have_conflicting_commits(branch, reference)
    )


def have_conflicting_commits(first: Branch, second: Branch) -> bool:
    markers = _list_exclusive_markers(first, second) + _list_exclusive_markers(second, first)
    committed_index = min(first.commit_index, second.commit_index)
    return any(marker.index <= committed_index for marker in markers)


def is_forced_branch(branch: Branch, other: Branch) -> bool:
    return any(marker.is_forced for marker in _list_exclusive_markers(branch, other))


def is_superseded(branch: Branch, reference: Branch) -> bool:
    """Tell whether `branch` diverged under voters that `reference` has since reduced to a minority.

    If they are still a majority there, or have changed on both branches, either one may be a restore.
    A branch that the operator has forced is one.
    """
    if not has_diverged(branch, reference) or is_forced_branch(branch, reference):
        return False
    shared_voters = set(branch.membership.voters) & set(reference.membership.voters)
    return (
        len(shared_voters) < reference.membership.majority_count
        and not lacks_voter_change(reference, branch)
        and _lacks_committed_voter_change(branch, reference)
    )


def _list_exclusive_markers(branch: Branch, other: Branch) -> list[BranchMarker]:
    other_markers = set(other.membership.markers)
    return [marker for marker in branch.membership.markers if marker not in other_markers]
