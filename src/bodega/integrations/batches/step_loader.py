"""Executes a plan: loads and collates each step's batches, and marks the items of the applied steps.

Every connector trains through this class:

    for plan in loader.iter_passes(loader.plan_steps(shuffle=True)):
        for step in loader.iter_steps(plan):
            loader.finish_step(step, applied=run_optimizer_step(step))

With several ranks, all of them make the same calls. They exchange only item indexes, on the host.
"""

import contextlib
import inspect
import itertools
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import torch
from torch.utils.data import DataLoader, Dataset, default_collate

from bodega.client.task import check_positive_integer
from bodega.integrations.batches.batch_fields import copy_containers
from bodega.integrations.batches.collation import CollatedBatch, Collator, PackingCollator, collate_batch
from bodega.integrations.batches.item_states import State
from bodega.integrations.batches.packing_check import (
    PROBE_PACK_LENGTH,
    MaskedModules,
    check_packing,
    disable_cache,
)
from bodega.integrations.batches.planner import (
    PlannedStep,
    StepLayout,
    create_plan,
    list_split_items,
    plan_steps,
)
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.batches.token_counts import TokenCounter, sum_token_counts
from bodega.integrations.model.task_account import get_account
from bodega.integrations.parallel.sharding import is_model_sharded
from bodega.integrations.steps.optimizer_step import StepFlag
from bodega.protocol.errors import InputError

Plan: TypeAlias = list[PlannedStep]

MAX_PASS_ATTEMPTS = 32  # Each step that overflows halves the loss scale, from 2**16.

_LOADER_OPTION_NAMES = inspect.signature(DataLoader.__init__).parameters.keys() - {
    "self", "dataset", "batch_size", "shuffle", "sampler", "batch_sampler", "collate_fn", "drop_last"
}  # fmt: skip


class _PendingStep(NamedTuple):
    applied: torch.Tensor
    indexes: list[int]
    token_count: int | None


class PlanLength:
    """Stands in for the training DataLoader, of which a framework and its callbacks need the length."""

    def __init__(self, dataset: TaskDataset, batch_count: int) -> None:
        self.dataset = dataset
        self._batch_count = batch_count

    def __len__(self) -> int:
        return self._batch_count

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        raise InputError(
            "only the trainer reads the training batches; train_dataloader.dataset has the items"
        )


class StepLoader:
    """`batch_size` is per rank. `loader_options` are passed to DataLoader.

    `separates_fillers` divides a step wherever a rank would otherwise have both batches and fillers.
    """

    is_separate_step = False  # The current step has only one record, which is a suspect.
    has_new_scaler = False  # An own loop's GradScaler is not that of the model's previous loop.
    follows_untrained_task = False
    suspect_ids: frozenset[int] = frozenset()  # See overflows.py.

    def __init__(
        self,
        dataset: TaskDataset,
        *,
        batch_size: int,
        accumulation_steps: int = 1,
        collate_fn: Collator | None = None,
        count_tokens: TokenCounter | None = None,
        separates_fillers: bool = False,
        **loader_options: Any,
    ) -> None:
        check_positive_integer("batch_size", batch_size)
        check_positive_integer("accumulation_steps", accumulation_steps)
        if unknown_names := loader_options.keys() - _LOADER_OPTION_NAMES:
            raise InputError(
                f"unsupported options {sorted(unknown_names)}; DataLoader gets only "
                f"{sorted(_LOADER_OPTION_NAMES)}"
            )
        if collate_fn is None:
            collate_fn = PackingCollator(dataset.pack_length) if dataset.pack_length else default_collate
        get_account(dataset.task).watch_parameters()
        self.dataset = dataset
        self.skipped_indexes: list[int] = []  # Of the steps that a GradScaler has skipped.
        self._ranks = dataset.ranks
        self._layout = StepLayout(batch_size, accumulation_steps, dataset.ranks.count, dataset.pack_length)
        self._batch_dataset = _BatchDataset(dataset, collate_fn, count_tokens)
        # A step consists of consecutive batches.
        self._loader_options: dict[str, Any] = loader_options | {"in_order": True}
        self._pending_steps: list[_PendingStep] = []
        self._skipped_step_count = 0
        self._separates_fillers = separates_fillers
        self._has_packing_collator = type(collate_fn) is PackingCollator
        self._batch_size = batch_size
        self._packed_models: list[torch.nn.Module] = []
        for model in get_account(dataset.task).models:
            self.prepare_packing(model)

    def prepare_packing(self, model: torch.nn.Module, allows_own_mask: bool = False) -> MaskedModules:
        """Make `model` keep packed items apart, or raise InputError. Call it for a model that loads later.

        `allows_own_mask` and the result are those of `check_packing`.
        """
        if self.dataset.pack_length or self._has_packing_collator:
            self._packed_models.append(model)
        if not self._has_packing_collator:
            return {}
        return check_packing(model, PackingCollator(PROBE_PACK_LENGTH), self._batch_size, allows_own_mask)

    def disable_caches(self) -> contextlib.ExitStack:
        """With packing, disable the models' cache until the result is closed. A later call supersedes it."""
        restorers = contextlib.ExitStack()
        for model in self._packed_models:
            restorers.enter_context(disable_cache(model))
        return restorers

    def plan_steps(
        self,
        order: Iterable[int] | None = None,
        *,
        shuffle: bool = False,
        drop_last: bool = False,
        max_steps: int | None = None,
    ) -> Plan:
        """Plan the items of `order`, by default all. Steps beyond `max_steps` only finish split records.

        Every rank gets the plan of rank 0, because the ranks' orders and batch sizes may differ.
        """
        dataset = self.dataset
        (indexes,) = self._validate_batches([range(len(dataset)) if order is None else order])
        if shuffle:
            record_ids = sorted(set(dataset.record_ids))
            random.Random(dataset.derive_seed(0)).shuffle(record_ids)
            positions = {record_id: position for position, record_id in enumerate(record_ids)}
            indexes.sort(key=lambda index: positions[dataset.record_ids[index]])
        plan = plan_steps(
            dataset.record_ids, indexes, self._layout, lengths=dataset.item_lengths, drop_last=drop_last
        )
        plan = self._ranks.call_on_first(lambda: plan) if self._ranks.count > 1 else plan
        return plan if max_steps is None else self.truncate_plan(plan, max_steps)

    def truncate_plan(self, plan: Plan, max_steps: int) -> Plan:
        """Return the first `max_steps` steps, and the steps that finish the records that those split."""
        check_positive_integer("max_steps", max_steps)
        return plan[:max_steps] + self.plan_steps(list_split_items(self.dataset.record_ids, plan, max_steps))

    def plan_batches(self, batches: Iterable[Iterable[int]]) -> Plan:
        """Plan a batch sampler's batches, on one rank. If it has dropped every item, plan all of them."""
        if self._ranks.count > 1:
            raise InputError(
                f"a batch sampler needs a task of one rank, but this one has {self._ranks.count}"
            )
        index_lists, size = (
            list(filter(None, self._validate_batches(batches))),
            self._layout.accumulation_steps,
        )
        steps = [[index_lists[start : start + size]] for start in range(0, len(index_lists), size)]
        return create_plan(self.dataset.record_ids, steps) or self.plan_steps()

    def iter_passes(self, plan: Plan, *, repeats_skipped_plan: bool = True) -> Iterator[Plan]:
        """Yield `plan`, and then plans for the rest of the records that the weights hold only a part of.

        A later task would make no more progress than a plan that has only declined items, so the other items
        of its records follow too. With `repeats_skipped_plan`, so does a plan whose steps were all skipped,
        as when the FP16 loss scale is still too high.
        """
        dataset, attempt_count = self.dataset, 0
        while plan:
            untrained_count, self._skipped_step_count = dataset.states.count_items(State.UNTRAINED), 0
            yield plan
            self.read_step_flags()
            has_progress = dataset.states.count_items(State.UNTRAINED) < untrained_count
            attempt_count = 0 if has_progress else attempt_count + 1
            is_repeated = repeats_skipped_plan if self._skipped_step_count else has_progress
            # No later task would start at a lower scale.
            is_repeated |= self.has_new_scaler and self.follows_untrained_task and bool(self.skipped_indexes)
            if is_repeated and not dataset.trained_item_count:
                indexes = self._list_untrained_items(plan)
                can_continue = dataset.can_start_step
            else:
                indexes = dataset.list_required_indexes()
                can_continue = bool(indexes) and dataset.wait_for_lease()
            if can_continue and attempt_count == MAX_PASS_ATTEMPTS:
                raise InputError(
                    f"no optimizer step trained any of the last {len(indexes)} items of task "
                    f"{dataset.task.update_id} in {attempt_count} passes: their gradients are not finite, or "
                    "the loop or the collator always leaves them out. The first is "
                    f"{dataset.describe_item(indexes[0])}"
                )
            plan = self.plan_steps(indexes) if can_continue else []

    def record_overflow(self, batches: Sequence[CollatedBatch]) -> None:
        """Record that a GradScaler has skipped a step for which `finish_step` got the flag False."""
        own_indexes = [index for batch in batches for index in batch.indexes]
        self.skipped_indexes += itertools.chain.from_iterable(self._ranks.gather_values(own_indexes))

    def propagate_nonfinite_loss(self, loss: torch.Tensor, parameters: Iterable[torch.Tensor]) -> None:
        """Make the GradScaler skip a separately repeated record whose loss is not finite.

        Without a target, a record's gradient is NaN beside other records, but 0 in a batch of its own. Every
        rank calls this after each backward pass. It reads the device only during those repetitions.
        """
        if self.is_separate_step and not all(self._ranks.gather_values(bool(loss.isfinite()))):
            for parameter in parameters:
                if parameter.grad is not None:
                    parameter.grad.mul_(torch.nan)

    def select_untrained(self, indexes: Iterable[int]) -> list[int]:
        states = self.dataset.states
        return [index for index in indexes if states.get_state(index) is State.UNTRAINED]

    def get_record_ids(self, indexes: Iterable[int]) -> frozenset[int]:
        return frozenset(self.dataset.record_ids[index] for index in indexes)

    def iter_steps(self, plan: Plan) -> Iterator[list[CollatedBatch]]:
        """Yield this rank's batches of each step. They are equally many on all ranks.

        Once the task is stopped or its lease is uncertain, only the steps that finish split records follow.
        """
        dataset = self.dataset
        own_batches = [batch for step in plan for batch in step.batches[self._ranks.index] if batch]
        batches = iter(
            DataLoader(
                self._batch_dataset, None, sampler=own_batches, collate_fn=_get_batch, **self._loader_options
            )
        )
        required_indexes = set(dataset.list_required_indexes())
        is_required = all(required_indexes.issuperset(step.list_indexes()) for step in plan)
        for step_number, planned_step in enumerate(plan):
            steps = self._load_step(planned_step, batches, is_required)
            if steps is None:
                del batches  # Ends its workers.
                if not is_required and list_split_items(dataset.record_ids, plan, step_number):
                    self.read_step_flags()
                    yield from self.iter_steps(self.plan_steps(dataset.list_required_indexes()))
                return
            record_ids = self.get_record_ids(planned_step.list_indexes())
            self.is_separate_step = len(record_ids) == 1 and record_ids <= self.suspect_ids
            yield from steps

    def finish_step(self, batches: Sequence[CollatedBatch], applied: StepFlag) -> None:
        """Record an optimizer step on this rank's `batches`. A flag on the device is not read here."""
        own_indexes = [index for batch in batches for index in batch.indexes]
        own_counts = [batch.token_count for batch in batches]
        results = self._ranks.gather_values(([], []) if applied is False else (own_indexes, own_counts))
        indexes = list(itertools.chain.from_iterable(rank_indexes for rank_indexes, _ in results))
        token_count = sum_token_counts([count for _, counts in results for count in counts])
        if isinstance(applied, torch.Tensor):
            self.dataset.set_states(indexes, State.INCOMPLETE)
            self._pending_steps.append(_PendingStep(applied, indexes, token_count))
        else:
            self.dataset.set_states(indexes, State.TRAINED, token_count)
            self._skipped_step_count += not indexes

    def read_step_flags(self) -> None:
        """Mark the steps whose flags are on the device, with one read. `submit` is refused until then."""
        steps, self._pending_steps = self._pending_steps, []
        flags = torch.stack([step.applied.reshape(()) for step in steps]).tolist() if steps else []
        has_shards = steps and any(map(is_model_sharded, get_account(self.dataset.task).models))
        if has_shards and any(other != flags for other in self._ranks.gather_values(flags)):
            raise InputError(
                "the GradScaler has skipped a step for only some shards of the model, so its records are "
                "partly trained; use the same scaler settings on all ranks, or BF16"
            )
        for step, is_applied in zip(steps, flags, strict=True):
            if is_applied:
                self.dataset.set_states(step.indexes, State.TRAINED, step.token_count)
            else:
                self.dataset.set_states(step.indexes, State.UNTRAINED)
                self.skipped_indexes += step.indexes
                self._skipped_step_count += 1

    def _list_untrained_items(self, plan: Plan) -> list[int]:
        """Return the untrained items of the records that have an item in `plan`."""
        record_ids, planned_ids = self.dataset.record_ids, self.get_record_ids(list_plan_indexes(plan))
        return self.select_untrained(index for index, key in enumerate(record_ids) if key in planned_ids)

    def _validate_batches(self, batches: Iterable[Iterable[int]]) -> list[list[int]]:
        """Return the indexes without declined items. A repeated item raises, so an endless sampler ends."""
        states, planned_indexes, index_lists = self.dataset.states, set[int](), list[list[int]]()
        for batch in batches:
            index_lists.append([])
            for index in map(int, batch):
                if not 0 <= index < len(self.dataset):
                    raise InputError(f"the sampler returned {index=} for {len(self.dataset)} items")
                if index in planned_indexes or states.get_state(index) in (State.TRAINED, State.INCOMPLETE):
                    raise self.dataset.create_repetition_error()
                planned_indexes.add(index)
                if states.get_state(index) is State.UNTRAINED:
                    index_lists[-1].append(index)
        return index_lists

    def _load_step(
        self, planned_step: PlannedStep, batches: Iterator[CollatedBatch], is_required: bool
    ) -> list[list[CollatedBatch]] | None:
        """Return the optimizer steps for `planned_step`, or None if it may not start.

        The ranks make one exchange, or two to share a filler.
        """
        own_batches: list[CollatedBatch] = []

        def load_batches() -> list[CollatedBatch] | None:
            own_batches.extend(next(batches) for batch in planned_step.batches[self._ranks.index] if batch)
            if not self.dataset.check_local_step(planned_step.list_indexes(), is_required):
                return None
            return [batch._replace(data=None) for batch in own_batches]

        results = self._ranks.call_on_all(load_batches)
        rank_batches = [result for result in results if result is not None]
        if len(rank_batches) < len(results):
            return None
        all_batches = list(itertools.chain.from_iterable(rank_batches))
        declined_indexes = [index for batch in all_batches for index in batch.declined_indexes]
        self.dataset.set_states(declined_indexes, State.DECLINED)
        step = _set_step_fractions([batch for batch in own_batches if batch.indexes], all_batches)
        batch_counts = [sum(bool(batch.indexes) for batch in result) for result in rank_batches]
        sources = step[:1]
        if max(batch_counts) and not min(batch_counts):
            is_sender = self._ranks.index == batch_counts.index(max(batch_counts))
            sources = max(self._ranks.gather_values(sources if is_sender else []), key=len)
        # The loop body may pop fields from a batch, so each filler has its own containers.
        fillers = (copy_containers(sources[0].data) for _ in range(len(step), max(batch_counts)))
        step = [*step, *map(CollatedBatch, fillers)]
        bounds = {0, *batch_counts} if self._separates_fillers else {0, len(step)}
        return [step[start:stop] for start, stop in itertools.pairwise(sorted(bounds))]


def list_plan_indexes(plan: Plan) -> list[int]:
    return [index for step in plan for index in step.list_indexes()]


def _set_step_fractions(
    batches: list[CollatedBatch], all_batches: list[CollatedBatch]
) -> list[CollatedBatch]:
    has_labels = all(batch.label_count for batch in all_batches if batch.indexes)
    has_tokens = all(batch.token_count for batch in all_batches if batch.indexes)

    def get_size(batch: CollatedBatch) -> int:
        if has_labels:
            return batch.label_count or 0
        return (batch.token_count or 0) if has_tokens else len(batch.indexes)

    total_size = sum(map(get_size, all_batches))
    return [batch._replace(step_fraction=get_size(batch) / total_size) for batch in batches]


class _BatchDataset(Dataset[CollatedBatch]):
    """Its keys are lists of item indexes, so that a worker transforms, collates and checks a whole batch."""

    def __init__(
        self, dataset: TaskDataset, collate_items: Collator, count_tokens: TokenCounter | None
    ) -> None:
        self._dataset = dataset
        self._collate_items = collate_items
        self._count_tokens = count_tokens

    def __getitem__(self, indexes: list[int]) -> CollatedBatch:
        items = [self._dataset[index] for index in indexes]
        return collate_batch(self._collate_items, items, indexes, self._count_tokens)


def _get_batch(batch: Any) -> Any:
    """Replaces DataLoader's default conversion, which would turn a collator's arrays into tensors."""
    return batch
