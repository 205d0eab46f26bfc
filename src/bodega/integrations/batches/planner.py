"""Assigns a task's items to optimizer steps, ranks, micro-batches and packs, before any is collated.

An item is named by its index, and `record_ids[index]` is its record. A row of a micro-batch is one item or,
with packing, a pack of whole items. The result depends only on the arguments, so every rank computes the same
plan. This module does not import PyTorch. See journal/step-planner.md.
"""

import dataclasses
from collections.abc import Iterable, Sequence
from typing import NamedTuple, TypeAlias

from bodega.protocol.errors import InputError

Row: TypeAlias = list[int]
RankBatches: TypeAlias = list[list[list[int]]]

# A record goes to the first of this many latest steps that has room. The limit keeps planning linear.
_OPEN_STEP_COUNT = 8


@dataclasses.dataclass(frozen=True)
class StepLayout:
    """A step has `accumulation_steps` micro-batches of `batch_size` rows on each of `rank_count` ranks.

    With `pack_length`, a row holds items of up to that many tokens in total. A last micro-batch with fewer
    rows than ranks is empty on some ranks.
    """

    batch_size: int
    accumulation_steps: int = 1
    rank_count: int = 1
    pack_length: int | None = None

    @property
    def global_batch_size(self) -> int:
        return self.batch_size * self.rank_count


class PlannedStep(NamedTuple):
    batches: RankBatches  # Item indexes by rank and micro-batch. All ranks have equally many micro-batches.
    splits_record: bool  # Some record has items both up to this step and after it.

    def list_indexes(self) -> list[int]:
        return [index for batches in zip(*self.batches, strict=True) for batch in batches for index in batch]


def plan_steps(
    record_ids: Sequence[int],
    order: Iterable[int],
    layout: StepLayout,
    *,
    lengths: Sequence[int] = (),
    drop_last: bool = False,
) -> list[PlannedStep]:
    """Plan each item of `order` once. A record that fits into one step is not split.

    Records are taken in the order of their first items. Packing needs the `lengths` of the items, in tokens.
    `drop_last` omits the whole records of an incomplete last micro-batch, unless that leaves no step.
    """
    records: dict[int, list[int]] = {}
    for index in order:
        records.setdefault(record_ids[index], []).append(index)
    builders: list[_StepBuilder] = []
    for indexes in records.values():
        _add_record(builders, indexes, layout, lengths)
    steps = [builder.rows for builder in builders]
    if drop_last and steps:
        steps = _drop_incomplete_batch(steps, record_ids, layout) or steps
    return create_plan(record_ids, [_assign_ranks(rows, layout) for rows in steps])


def create_plan(record_ids: Sequence[int], steps: Sequence[RankBatches]) -> list[PlannedStep]:
    """Return the plan that has exactly these steps."""
    plan = [PlannedStep(batches, splits_record=False) for batches in steps]
    step_records = [{record_ids[index] for index in step.list_indexes()} for step in plan]
    last_step_numbers = {record: number for number, records in enumerate(step_records) for record in records}
    required_number = 0
    for number, records in enumerate(step_records):
        required_number = max([required_number, *map(last_step_numbers.__getitem__, records)])
        plan[number] = plan[number]._replace(splits_record=required_number > number)
    return plan


def list_split_items(record_ids: Sequence[int], plan: Sequence[PlannedStep], step_count: int) -> list[int]:
    """Return the later items of the records that the first `step_count` steps start and do not finish."""
    if not 0 < step_count < len(plan) or not plan[step_count - 1].splits_record:
        return []
    started = {record_ids[index] for step in plan[:step_count] for index in step.list_indexes()}
    later_indexes = (index for step in plan[step_count:] for index in step.list_indexes())
    return [index for index in later_indexes if record_ids[index] in started]


class _StepBuilder:
    """Fills the rows of one step by first fit. Without packing, every item and every row has length 1."""

    def __init__(self, layout: StepLayout, lengths: Sequence[int]) -> None:
        self.rows: list[Row] = []
        self._free_lengths: dict[int, int] = {}  # By row number, for the rows that are not full.
        self._max_row_count = layout.global_batch_size * layout.accumulation_steps
        self._pack_length = layout.pack_length
        self._lengths = lengths

    def try_add_items(self, indexes: Sequence[int]) -> bool:
        """Add all of the items and return True, or add none."""
        free_lengths, row_count, row_numbers = dict(self._free_lengths), len(self.rows), []
        row_length = self._pack_length or 1
        for index in indexes:
            length = self._lengths[index] if self._pack_length else 1
            if length > row_length:
                raise InputError(f"item {index} has {length} tokens, more than pack_length={row_length}")
            number = next((number for number, free in free_lengths.items() if free >= length), row_count)
            if number == self._max_row_count:
                return False
            row_count = max(row_count, number + 1)
            free_lengths[number] = free_lengths.get(number, row_length) - length
            if not free_lengths[number]:
                del free_lengths[number]
            row_numbers.append(number)
        self._free_lengths = free_lengths
        self.rows += [[] for _ in range(len(self.rows), row_count)]
        for index, number in zip(indexes, row_numbers, strict=True):
            self.rows[number].append(index)
        return True


def _add_record(
    builders: list[_StepBuilder], indexes: list[int], layout: StepLayout, lengths: Sequence[int]
) -> None:
    if any(builder.try_add_items(indexes) for builder in builders[-_OPEN_STEP_COUNT:]):
        return
    if (builder := _StepBuilder(layout, lengths)).try_add_items(indexes):
        builders.append(builder)
        return
    # The record must be split anyway, so it starts in the last step, which keeps the batches full.
    for index in indexes:
        while not (builders and builders[-1].try_add_items([index])):
            builders.append(_StepBuilder(layout, lengths))


def _drop_incomplete_batch(
    steps: list[list[Row]], record_ids: Sequence[int], layout: StepLayout
) -> list[list[Row]]:
    *earlier_steps, rows = steps
    started = {record_ids[index] for step in earlier_steps for row in step for index in row}
    while excess_count := len(rows) % layout.global_batch_size:
        dropped = {record_ids[index] for row in rows[-excess_count:] for index in row} - started
        if not dropped:
            break
        rows = [kept for row in rows if (kept := [item for item in row if record_ids[item] not in dropped])]
    return [*earlier_steps, rows] if rows else earlier_steps


def _assign_ranks(rows: list[Row], layout: StepLayout) -> RankBatches:
    """Distribute `rows` round-robin."""
    size, rank_count = layout.global_batch_size, layout.rank_count
    batches = [rows[start : start + size] for start in range(0, len(rows), size)]
    return [
        [[index for row in batch[rank::rank_count] for index in row] for batch in batches]
        for rank in range(rank_count)
    ]
