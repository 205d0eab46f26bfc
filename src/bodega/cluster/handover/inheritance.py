"""Decides what a new run inherits from the old ones, and what may be lost. This module does no I/O.

One run, the source, supplies the policies. From every other run and from the backup, only the sets that grow
are merged: members, revocations and excluded tags. Records outside the source's ledger only cause refusals.
"""

import functools
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from bodega.cluster.access.roster import Roster
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.exclusions.snapshot import count_tags, merge_exclusions
from bodega.cluster.handover.old_runs import RunState
from bodega.cluster.handover.seal import get_seal
from bodega.ledger.live_state import LiveState
from bodega.protocol.records.exclusions import ExclusionPolicy, MemberExclusions


class BackupContent(NamedTuple):
    newest: RestorePoint
    ledger: LiveState  # Of `newest`, or if that is damaged, of the point to restore.
    exclusions: list[MemberExclusions] | None  # Of `newest`. None if they are damaged.
    chosen_exclusions: list[MemberExclusions]  # Of the point to restore.
    restored_runs: Mapping[str, Collection[str]] = {}  # See `BackupRepository.read_restored_runs`.
    resumptions: Collection[tuple[str, str]] = ()  # See `BackupRepository.read_resumptions`.
    # By run id: the exclusions of the last restore point of each run that `resumptions` lists as resumed.
    resumed_exclusions: Mapping[str, list[MemberExclusions]] = {}


class Inheritance(NamedTuple):
    roster: Roster
    exclusions: list[MemberExclusions]
    ledger: LiveState  # The newest that was read. It supplies the schedule, the pause and the change log.
    replaced_ids: set[str]  # The runs to seal.
    predecessor_ids: set[str]  # Every run that is known to precede the new one, or to be abandoned.
    possible_losses: list[str]  # The operator must confirm them.


def plan_restore(runs: list[RunState], backup: BackupContent, awaits_exclusions: bool) -> Inheritance:
    """`runs` are that of --previous-run, if any, and then the writer of the newest restore point."""
    newest, writer = backup.newest, runs[-1]
    source = writer if _is_replaced_by(runs[0], writer) else runs[0]
    # A run that still accepts changes is never ignored, whatever the records say.
    rivals = [run for run in runs if run is not source and _accepts_changes(run)]
    missing_ids = _list_missing_runs(source, writer, backup).union(run.run_id for run in rivals)

    saved = backup.exclusions or []
    exclusions = merge_exclusions(
        [
            *source.exclusions,
            *(member for run in rivals for member in _undo_lifts(run.exclusions, source.exclusions)),
            *saved,
            *backup.chosen_exclusions,
            *(MemberExclusions(policy) for run in runs for policy in run.cached_policies),
        ]
    )
    # An unread run that may be in use lacks the lifts of its abandoned successor, so those drop no tag of it.
    saved_by_run = {**backup.resumed_exclusions, writer.run_id: saved}
    unread_ids = {*missing_ids, source.run_id} - {run.run_id for run in runs if run.ledger is not None}
    for run_id in sorted(unread_ids & saved_by_run.keys()):
        exclusions = merge_exclusions([*exclusions, *_undo_lifts(saved_by_run[run_id], exclusions)])
    roster = functools.reduce(Roster.merge_roster, [source.roster, *(r.roster for r in runs), newest.roster])

    losses = [
        f"run {run_id} may be in use instead of run {source.run_id}, so the revocations and exclusions that "
        "were made in it can be lost"
        for run_id in sorted(missing_ids)
    ]
    is_rolled_back = source is writer and source.ledger and not source.ledger.contains_mark(newest.mark)
    if source.ledger is None or is_rolled_back:
        losses.append(
            f"the ledger of run {source.run_id} {'was rolled back' if is_rolled_back else source.problem}, "
            "so the revocations and exclusions that were made "
            f"{f'after {newest.format_time()}' if source is writer else 'in it'} can be lost"
        )
    # A shard that has lost some tags of the newest restore point may have lost later ones too.
    has_lost_tags = source is writer and count_tags(
        merge_exclusions([*source.exclusions, *saved])
    ) > count_tags(source.exclusions)
    is_incomplete = has_lost_tags or not source.has_all_exclusions
    if is_incomplete and (exclusions or backup.exclusions is None) and not awaits_exclusions:
        numbers = {member.policy.member_number for member in exclusions}
        losses.append(
            f"the shards of run {source.run_id} cannot be read, or were rolled back, so the records that "
            f"members such as {_list_names(roster, numbers)} have excluded and no restore point has can be "
            "trained until they repeat `bodega exclude`. With --await-exclusions, the restored run trains "
            "nothing until then"
        )

    predecessor_ids = {*missing_ids, *backup.restored_runs}.union(
        *({run.run_id, *run.predecessor_ids} for run in runs), *backup.restored_runs.values()
    )
    return Inheritance(
        roster,
        exclusions,
        source.ledger or backup.ledger,
        {run.run_id for run in (source, *rivals)},
        predecessor_ids,
        losses,
    )


def plan_next_policies(previous: RunState) -> tuple[ExclusionPolicy, ...]:
    """The next run has other tags, so it waits for each member that may have excluded a record."""
    policies = []
    for member in merge_exclusions([*previous.exclusions, *map(MemberExclusions, previous.cached_policies)]):
        policy = member.policy
        count = max(count_tags([member]), policy.awaited_record_count)
        quota = max(policy.quota, count)  # A quota may have been lowered below the existing exclusions.
        awaited_count = count if previous.has_all_exclusions else max(quota, 1)
        policies.append(ExclusionPolicy(policy.member_number, quota, awaited_record_count=awaited_count))
    return tuple(policies)


def list_resumption_losses(resumed: RunState, successor: RunState) -> list[str]:
    """Describe the access changes that were made in `successor`, and that the `resumed` run lacks."""
    run = f"run {successor.run_id}"
    losses = [
        f"run {run_id} has replaced {run}, so the revocations and exclusions that were made in it can be lost"
        for run_id in sorted(successor.seal.successor_ids - {resumed.run_id})
    ]
    if set(successor.roster.list_revocation_ids()) - set(resumed.roster.list_revocation_ids()):
        numbers = {m.number for m in successor.roster.members if m.revoked}
        numbers -= {m.number for m in resumed.roster.members if m.revoked}
        subject = f"the members {_list_names(successor.roster, numbers)}" if numbers else "keys or operators"
        losses.append(f"{run} has revoked {subject}, which would be admitted again")
    known = {member.policy.member_number: member for member in resumed.exclusions}
    for member in successor.exclusions:
        number = member.policy.member_number
        own, names = (
            known.get(number, MemberExclusions(member.policy)),
            _list_names(successor.roster, {number}),
        )
        merged = merge_exclusions([own, *_undo_lifts([member], [own])])
        if count := count_tags(merged) - count_tags([own]):
            losses.append(f"{run} has {count:,} further exclusions of {names}, which could be trained")
        if member.policy.generation > own.policy.generation:
            losses.append(f"{run} has lifted the exclusions of {names}, and its backups keep that lift")
    return losses


def _accepts_changes(run: RunState) -> bool:
    """A claim alone does not prevent that: release 0.6.0 resumed a run without releasing its claims."""
    return run.ledger is not None and not run.seal.is_suspended


def _is_replaced_by(run: RunState, writer: RunState) -> bool:
    """Tell whether --previous-run names an earlier run than `writer`, which can then be the source."""
    if writer.ledger is None or writer.seal.is_sealed or _accepts_changes(run):
        return False
    covered_ids = {writer.run_id, *writer.predecessor_ids, *writer.seal.abandoned_ids}
    return run.run_id in covered_ids and run.seal.successor_ids <= covered_ids


def _list_missing_runs(source: RunState, writer: RunState, backup: BackupContent) -> set[str]:
    """Return the runs whose changes `source` may lack."""
    saved_seal = get_seal(backup.ledger)
    seal = source.seal.add_entries(saved_seal.entries) if source is writer else source.seal
    covered_ids = {source.run_id, *source.predecessor_ids, *seal.abandoned_ids}
    run_ids = {writer.run_id, *backup.restored_runs, *writer.seal.successor_ids} - covered_ids
    resumed_ids = {resumed_id for resumed_id, run_id in backup.resumptions if run_id == source.run_id}
    run_ids |= resumed_ids - seal.abandoned_ids
    # The writer may have continued, or have been resumed, although `source` was not sealed for it.
    abandoned_ids = saved_seal.abandoned_ids | writer.seal.abandoned_ids
    if not saved_seal.is_suspended:
        abandoned_ids |= saved_seal.successor_ids | backup.newest.successor_run_ids
    if source.run_id in abandoned_ids:
        run_ids.add(writer.run_id)
    return run_ids | seal.successor_ids


def _undo_lifts(
    members: Iterable[MemberExclusions], others: Iterable[MemberExclusions]
) -> list[MemberExclusions]:
    """Give `members` the generations of `others`, so that a merge with those drops no tag."""
    generations = {other.policy.member_number: other.policy.generation for other in others}
    results = []
    for member in members:
        generation = generations.get(member.policy.member_number, member.policy.generation)
        results.append(MemberExclusions(replace(member.policy, generation=generation), member.tags))
    return results


def _list_names(roster: Roster, member_numbers: Collection[int]) -> list[str]:
    return [member.name for member in roster.members if member.number in member_numbers]
