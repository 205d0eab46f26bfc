"""Merges the old runs and the restore points into what a restored run inherits. This module does no I/O.

The lineage decides both which runs must have been read and whose lifts, quotas and controls count.
"""

import functools
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from bodega.cluster.access.roster import Roster
from bodega.cluster.backup.lineage import RunLineage
from bodega.cluster.backup.old_runs import OldRun, RunControls
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.exclusions.snapshot import count_tags, merge_exclusions, sort_newest_first
from bodega.protocol.exclusions import MemberExclusions

# By action: the field that marks an entry of the change log as a resumption.
_RESUMPTION_FIELDS = {"SuspendExclusions": "is_suspended=False", "SetExclusionQuota": "is_initial=False"}


class BackupContent(NamedTuple):
    newest: RestorePoint
    controls: RunControls
    is_suspended: bool  # At the cut of `newest`.
    exclusions: list[MemberExclusions] | None  # Of `newest`. None if they are damaged.
    chosen_exclusions: list[MemberExclusions]  # Of the point to restore.
    # By run id: those of the last restore point of each resumed run, other than the writer of `newest`.
    resumed_exclusions: Mapping[str, list[MemberExclusions]] = {}


class Inheritance(NamedTuple):
    roster: Roster
    exclusions: list[MemberExclusions]
    controls: RunControls
    possible_losses: list[str]  # The operator must confirm each.


def merge_old_runs(
    runs: list[OldRun], backup: BackupContent, lineage: RunLineage, awaits_exclusions: bool
) -> Inheritance:
    """`runs` have distinct ids. Their successors and predecessors are added to `lineage`."""
    runs = list(map(_keep_unresumed_successors, runs))
    newest, runs_by_id = backup.newest, {run.run_id: run for run in runs}
    newest_id = newest.manifest.run_id
    for run in runs:
        lineage.add_run(run.run_id, run.predecessor_ids)
        # A backup's resumption record proves no abandonment: a refused `exclusions allow` may have left it.
        for successor_id in run.succession.successor_ids - run.succession.abandoned_ids:
            lineage.add_run(successor_id, [run.run_id])

    def is_in_use(run_id: str) -> bool:
        """A replaced run counts too if it accepts exclusions, since its successors may be abandoned.

        A suspension does not show the opposite, because a killed restore leaves one without a successor.
        """
        if not lineage.list_successors(run_id) or lineage.is_resumed(run_id):
            return True
        if (run := runs_by_id.get(run_id)) and not run.succession.is_suspended:
            return True
        return lineage.is_backed_up_after_replacement(run_id) and not backup.is_suspended

    def get_rank(run_id: str) -> tuple[bool, bool, int]:
        """A run that the operator has continued outranks its successors, and those their predecessors."""
        successor_ids = lineage.list_successors(run_id)
        abandoned_ids = runs_by_id[run_id].succession.abandoned_ids if run_id in runs_by_id else frozenset()
        is_resumed = lineage.is_resumed(run_id) or (bool(successor_ids) and successor_ids <= abandoned_ids)
        is_continued = is_in_use(run_id) and (is_resumed or lineage.is_backed_up_after_replacement(run_id))
        return is_in_use(run_id), is_continued, len(lineage.list_predecessors(run_id))

    saved_members = {
        newest_id: backup.exclusions or [],
        **{run_id: members for run_id, members in backup.resumed_exclusions.items() if is_in_use(run_id)},
    }
    run_ids = sorted(dict.fromkeys([*runs_by_id, *saved_members]), key=get_rank, reverse=True)
    roster = functools.reduce(lambda merged, run: run.roster.merge_roster(merged), runs, newest.roster)

    members_by_run = {run.run_id: run.exclusions.members for run in runs}
    complete_ids = {run.run_id for run in runs if run.exclusions.is_complete}
    for run_id, members in saved_members.items():
        parts, writer = [*members_by_run.get(run_id, []), *members], runs_by_id.get(run_id)
        if writer and not (writer.exclusions.is_complete or writer.is_rolled_back):
            parts = sort_newest_first(parts)  # A minority of the replicas may be older than the point.
        members_by_run[run_id] = merge_exclusions(parts)
        if writer and count_tags(members_by_run[run_id]) > count_tags(writer.exclusions.members):
            complete_ids.discard(run_id)  # A shard that has lost some may have lost later ones too.
    losses = _revert_disputed_lifts(members_by_run, list(filter(is_in_use, run_ids)), roster)
    exclusions = merge_exclusions(
        [
            *(member for run_id in run_ids for member in members_by_run[run_id]),
            *backup.chosen_exclusions,
            *(MemberExclusions(policy) for run in runs for policy in run.exclusions.initial_policies),
        ]
    )

    required_ids = lineage.list_latest_runs().union(filter(is_in_use, run_ids))
    for run_id in sorted(required_ids):
        losses += _list_unread_changes(run_id, runs_by_id.get(run_id), newest, lineage.is_resumed(run_id))
    # The directory of an unread run names the backup that would record a resumption of its predecessors.
    replaced_ids = set[str]().union(*map(lineage.list_predecessors, required_ids - runs_by_id.keys()))
    if not lineage.has_all_resumptions:
        replaced_ids.add(newest_id)
    if uncertain_ids := sorted(replaced_ids - required_ids - runs_by_id.keys()):
        losses.append(
            f"the replaced run {', '.join(uncertain_ids)} cannot be read, and a backup that is unknown or "
            "unreadable may record that `bodega exclusions allow` has resumed it, so its revocations and "
            "exclusions since then can be lost"
        )
    unread_ids = sorted(required_ids - complete_ids)
    if unread_ids and (exclusions or backup.exclusions is None) and not awaits_exclusions:
        losses.append(
            f"the shards of run {', '.join(unread_ids)} cannot be read, or were rolled back, so the records "
            f"that members such as {_list_names(roster, {m.policy.member_number for m in exclusions})} have "
            "excluded and no restore point has can be trained until they repeat `bodega exclude`. With "
            "--await-exclusions, the restored run trains nothing until then"
        )

    candidates: list[RunControls] = []
    for run_id in run_ids:
        if run_id in runs_by_id and (controls := runs_by_id[run_id].controls):
            candidates.append(controls)
        if run_id == newest_id:
            candidates.append(backup.controls)
    changes = next((controls.changes for controls in candidates if controls.changes), ())
    return Inheritance(roster, exclusions, candidates[0]._replace(changes=changes), losses)


def _keep_unresumed_successors(run: OldRun) -> OldRun:
    """Release 0.5.0 can record a successor without a suspension, so only a later resumption abandons it."""
    abandoned_ids = run.succession.abandoned_ids
    for change in reversed(run.controls.changes if run.controls else ()):
        if _RESUMPTION_FIELDS.get(change.action) in change.details.split():
            break
        if change.action == "ChangeBackupRecord":
            abandoned_ids = frozenset(item for item in abandoned_ids if item not in change.details)
    return run._replace(succession=run.succession._replace(abandoned_ids=abandoned_ids))


def _list_unread_changes(
    run_id: str, run: OldRun | None, newest: RestorePoint, is_resumed: bool
) -> list[str]:
    after = f"after {newest.format_time()}"
    if run is None and run_id != newest.manifest.run_id:
        cause, after = f"the restored or next run {run_id} was never backed up here", "in it"
        if is_resumed:
            cause = f"the resumed run {run_id} cannot be read"
    elif run is None or not run.has_all_revocations:
        cause = f"the ledger of run {run_id} cannot be read"
    elif run.is_rolled_back:
        cause = f"the ledger of run {run_id} was wiped or rolled back"
    elif not run.exclusions.has_all_members:
        return [
            f"the ledger of run {run_id} did not report who may exclude records, so the exclusions of a "
            f"member that was permitted {after} can be lost"
        ]
    else:
        return []
    return [f"{cause}, so the revocations and exclusions that were made {after} can be lost"]


def _revert_disputed_lifts(
    members_by_run: dict[str, list[MemberExclusions]], run_ids: list[str], roster: Roster
) -> list[str]:
    """Keep the tags that only some of `run_ids`, which are all in use, have lifted. Describe each case."""
    generations: dict[int, int] = {}
    for policy in (member.policy for run_id in run_ids for member in members_by_run[run_id]):
        generations[policy.member_number] = max(policy.generation, generations.get(policy.member_number, 0))
    descriptions = []
    for run_id in run_ids:
        members = members_by_run[run_id]
        if numbers := {
            member.policy.member_number
            for member in members
            if member.tags and member.policy.generation < generations[member.policy.member_number]
        }:
            descriptions.append(
                f"the runs {run_ids} may each be in use, and run {run_id} lacks the other's lift of the "
                f"exclusions of {_list_names(roster, numbers)}, so those records stay excluded"
            )
        members_by_run[run_id] = [
            replace(m, policy=replace(m.policy, generation=generations[m.policy.member_number]))
            for m in members
        ]
    return descriptions


def _list_names(roster: Roster, member_numbers: set[int]) -> list[str]:
    return [member.name for member in roster.members if member.number in member_numbers]
