"""Executes a plan: loads and collates each step's batches, and marks the items of the applied steps.

Every connector trains through this class:

    for plan in loader.iter_passes(loader.plan_steps(shuffle=True)):
        for step in loader.iter_steps(plan):
            loader.finish_step(step, applied=run_optimizer_step(step))

With several ranks, all of them make the same calls. They exchange only item indexes, on the host.
"""

import contextlib
import functools
import inspect
import itertools
import logging
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import torch
from torch.utils.data import DataLoader, Dataset, default_collate

from bodega.client.task import check_positive_integer
from bodega.integrations.batch_fields import copy_containers
from bodega.integrations.collation import CollatedBatch, Collator, PackingCollator, collate_batch
from bodega.integrations.distributed import as_distributed_task
from bodega.integrations.item_states import State
from bodega.integrations.optimizer_step import (
    StepFlag,
    copy_scale,
    count_backoff_steps,
    get_min_scale,
    lower_scale_to_minimum,
    reset_scale,
)
from bodega.integrations.overflow_history import (
    Overflow,
    follows_untrained_task,
    read_overflows,
    write_overflows,
)
from bodega.integrations.packing_check import PROBE_PACK_LENGTH, check_packing, disable_cache
from bodega.integrations.planner import PlannedStep, StepLayout, create_plan, list_split_items, plan_steps
from bodega.integrations.sharding import is_model_sharded
from bodega.integrations.task_account import get_account, get_records
from bodega.integrations.task_dataset import TaskDataset
from bodega.integrations.token_counts import TokenCounter, sum_token_counts
from bodega.protocol.errors import InputError

_logger = logging.getLogger(__name__)

Plan: TypeAlias = list[PlannedStep]

MAX_PASS_ATTEMPTS = 32  # Each step that overflows halves the loss scale, from 2**16.
_MAX_LATE_FAILURE_COUNT = 3  # So many faulty records may be the last ones of a pass by chance.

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

    is_separate_step = False  # The current step has only one record, because of an earlier overflow.
    has_new_scaler = False  # An own loop's GradScaler is not that of the model's previous loop.
    _follows_untrained_task = False
    # The current pass repeats one record before the task's plan. Its loss is no reference for a divergence.
    is_probing = False
    _skipped_indexes: tuple[int, ...] = ()  # Of the steps that a GradScaler has skipped.
    _separate_record_ids: frozenset[int] = frozenset()  # These records share no step with others.
    _early_record_ids: frozenset[int] = frozenset()  # Of the steps that were skipped before an applied one.
    # Those of them that have failed at the minimum loss scale, so the fault is theirs.
    _faulty_record_ids: frozenset[int] = frozenset()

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
        get_account(dataset.task).start_loop()
        self._dataset = dataset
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

    def prepare_packing(self, model: torch.nn.Module) -> None:
        """Make `model` keep packed items apart, or raise InputError. Call it for a model that loads later."""
        if self._dataset.pack_length or self._has_packing_collator:
            self._packed_models.append(model)
        if self._has_packing_collator:
            check_packing(model, PackingCollator(PROBE_PACK_LENGTH), self._batch_size)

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
        dataset = self._dataset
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
        return plan[:max_steps] + self.plan_steps(list_split_items(self._dataset.record_ids, plan, max_steps))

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
        return create_plan(self._dataset.record_ids, steps) or self.plan_steps()

    def iter_passes(self, plan: Plan, *, repeats_skipped_plan: bool = True) -> Iterator[Plan]:
        """Yield `plan`, and then plans for the rest of the records that the weights hold only a part of.

        A later task would make no more progress than a plan that has only declined items, so the other items
        of its records follow too. With `repeats_skipped_plan`, so does a plan whose steps were all skipped,
        as when the FP16 loss scale is still too high.
        """
        dataset, attempt_count = self._dataset, 0
        while plan:
            untrained_count, self._skipped_step_count = dataset.states.count_items(State.UNTRAINED), 0
            yield plan
            self.read_step_flags()
            has_progress = dataset.states.count_items(State.UNTRAINED) < untrained_count
            attempt_count = 0 if has_progress else attempt_count + 1
            is_repeated = repeats_skipped_plan if self._skipped_step_count else has_progress
            # No later task would start at a lower scale.
            is_repeated |= (
                self.has_new_scaler and self._follows_untrained_task and bool(self._skipped_indexes)
            )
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
                    "the loop or the collator always leaves them out"
                )
            plan = self.plan_steps(indexes) if can_continue else []

    def iter_scaled_passes(
        self, plan: Plan, get_scaler: Callable[[], Any], *, is_own_loop: bool = False
    ) -> Iterator[Plan]:
        """Like `iter_passes`, but at the GradScaler's minimum scale, repeat each skipped record separately.

        Otherwise a record whose gradient is never finite would return in every task, and keep the scale at
        its minimum and the other records of its step untrained. A later task declines it, because the weights
        of this one may have diverged. An own loop's schedule advances in those repetitions too, so they
        replace its plan's last steps. With packing, the models' cache is disabled until the iteration ends.
        """
        with self.disable_caches():
            yield from self._iter_overflow_passes(plan, get_scaler, is_own_loop)

    def _iter_overflow_passes(
        self, plan: Plan, get_scaler: Callable[[], Any], is_own_loop: bool
    ) -> Iterator[Plan]:
        overflows, has_marks, self._follows_untrained_task = as_distributed_task(
            self._dataset.task
        ).call_task(
            lambda task: (read_overflows(task), get_records(task).has_marks, follows_untrained_task(task))
        )
        if record_ids := overflows.keys() & self._get_record_ids(_list_indexes(plan)):
            self._separate_record_ids, probe_step_count = frozenset(record_ids), 0
            if not has_marks:
                overflows = {record_id: overflows[record_id] for record_id in record_ids}
                for probe_plan in self._iter_probe_passes(plan, overflows, get_scaler):
                    probe_step_count += len(probe_plan)
                    yield probe_plan
            plan = self._separate_records(plan)
            if is_own_loop and probe_step_count:
                plan = self._remove_last_steps(plan, probe_step_count)
        try:
            yield from self._iter_isolating_passes(plan, get_scaler, repeats_skipped_plan=not is_own_loop)
        except GeneratorExit:  # Only one rank may have left its loop, so this makes no exchange.
            with contextlib.suppress(InputError):  # The dataset has been replaced.
                self._save_overflows(get_scaler())
            raise

    def _remove_last_steps(self, plan: Plan, step_count: int) -> Plan:
        """The result still finishes the records that are partly trained."""
        if len(plan) > step_count:
            return self.truncate_plan(plan, len(plan) - step_count)
        return self.plan_steps(self._dataset.list_required_indexes())

    def _iter_probe_passes(
        self, plan: Plan, overflows: dict[int, Overflow], get_scaler: Callable[[], Any]
    ) -> Iterator[Plan]:
        """Decline the records that always fail at the task's initial weights, which a skipped step keeps."""
        dataset, is_scale_lowered = self._dataset, False
        for record_id, indexes in self._group_by_record(_list_indexes(plan)).items():
            if (overflow := overflows.get(record_id)) is Overflow.AT_INITIAL_WEIGHTS:
                self._decline_record(record_id)
                is_scale_lowered = True
            if overflow is not Overflow.ISOLATED or dataset.trained_item_count or not dataset.can_start_step:
                continue
            self._write_overflows([record_id], None)  # A loop that leaves its probe must not repeat it.
            self.is_probing, is_scale_lowered, has_failed = True, True, False
            for _ in range(MAX_PASS_ATTEMPTS):
                lower_scale_to_minimum(get_scaler())
                has_min_scale = self._ranks.call_on_first(lambda: _has_min_scale(get_scaler()))
                self._skipped_indexes = ()
                yield self.plan_steps(indexes)
                self._update_skipped_indexes()
                has_failed = has_min_scale and bool(self._skipped_indexes) and not dataset.trained_item_count
                self._write_overflows([record_id], Overflow.AT_INITIAL_WEIGHTS if has_failed else None)
                if dataset.trained_item_count or not (self._skipped_indexes and dataset.can_start_step):
                    break
            if has_failed:
                self._decline_record(record_id)
        self._skipped_indexes, self.is_probing = (), False
        if is_scale_lowered:
            reset_scale(get_scaler())

    def _decline_record(self, record_id: int) -> None:
        indexes = [index for index, key in enumerate(self._dataset.record_ids) if key == record_id]
        _logger.warning(
            "declined a record whose gradient is not finite at the minimum loss scale: %s",
            self._dataset.describe_item(indexes[0]),
        )
        self._dataset.set_states(indexes, State.DECLINED)

    def _iter_isolating_passes(
        self, plan: Plan, get_scaler: Callable[[], Any], repeats_skipped_plan: bool
    ) -> Iterator[Plan]:
        dataset = self._dataset
        for pass_plan in self.iter_passes(plan, repeats_skipped_plan=repeats_skipped_plan):
            self._skipped_indexes, start_scale = (), copy_scale(get_scaler())
            yield pass_plan
            self._update_skipped_indexes()
            if self._skipped_indexes and self._ranks.call_on_first(lambda: _has_min_scale(get_scaler())):
                count_steps = functools.partial(count_backoff_steps, get_scaler(), start_scale)
                self._classify_failures(pass_plan, self._ranks.call_on_first(count_steps))
                break
        else:
            return
        attempt_count = 0
        self._save_overflows(get_scaler())
        while self._skipped_indexes and attempt_count < MAX_PASS_ATTEMPTS and dataset.can_start_step:
            trained_count, plan = dataset.trained_item_count, self._plan_separate_steps(self._skipped_indexes)
            self._separate_record_ids |= self._get_record_ids(self._skipped_indexes)
            self._skipped_indexes = ()
            yield plan
            self._update_skipped_indexes()
            self._save_overflows(get_scaler())
            self._classify_failures(plan, backoff_step_count=0)
            attempt_count = 0 if dataset.trained_item_count > trained_count else attempt_count + 1
            if attempt_count > 1 and dataset.trained_item_count:
                self._check_divergence(get_scaler())
        if attempt_count == MAX_PASS_ATTEMPTS:
            self._check_skipped_items()
            reset_scale(get_scaler())
        if (indexes := dataset.list_required_indexes()) and dataset.wait_for_lease():
            yield from self.iter_passes(self.plan_steps(indexes))

    def record_overflow(self, batches: Sequence[CollatedBatch]) -> None:
        """Record that a GradScaler has skipped a step for which `finish_step` got the flag False."""
        own_indexes = [index for batch in batches for index in batch.indexes]
        self._skipped_indexes += tuple(itertools.chain.from_iterable(self._ranks.gather_values(own_indexes)))

    def propagate_nonfinite_loss(self, loss: torch.Tensor, parameters: Iterable[torch.Tensor]) -> None:
        """Make the GradScaler skip a separately repeated record whose loss is not finite.

        Without a target, a record's gradient is NaN beside other records, but 0 in a batch of its own. Every
        rank calls this after each backward pass. It reads the device only during those repetitions.
        """
        if self.is_separate_step and not all(self._ranks.gather_values(bool(loss.isfinite()))):
            for parameter in parameters:
                if parameter.grad is not None:
                    parameter.grad.mul_(torch.nan)

    def _update_skipped_indexes(self) -> None:
        """A pass that is interrupted repeats the skipped items of split records, and may train them."""
        self.read_step_flags()
        self._skipped_indexes = tuple(self._select_untrained(dict.fromkeys(self._skipped_indexes)))

    def _select_untrained(self, indexes: Iterable[int]) -> list[int]:
        states = self._dataset.states
        return [index for index in indexes if states.get_state(index) is State.UNTRAINED]

    def _save_overflows(self, scaler: Any) -> None:
        """Without an applied step, a separate failure proves nothing, and must not delay every later task."""
        if self._skipped_indexes and _has_min_scale(scaler):
            record_ids = self._get_record_ids(self._skipped_indexes)
            overflow = Overflow.ISOLATED if self._dataset.trained_item_count else None
            self._write_overflows(record_ids - self._separate_record_ids, Overflow.IN_BATCH)
            self._write_overflows(record_ids & self._separate_record_ids, overflow)

    def _write_overflows(self, record_ids: Iterable[int], overflow: Overflow | None) -> None:
        if (task := as_distributed_task(self._dataset.task).local_task) is not None:
            write_overflows(task, record_ids, overflow)

    def _classify_failures(self, plan: Plan, backoff_step_count: int) -> None:
        """The first `backoff_step_count` skipped steps ran above the minimum scale, so they prove nothing."""
        steps = [step.list_indexes() for step in plan]
        while steps and State.TRAINED not in map(self._dataset.states.get_state, steps[-1]):
            steps.pop()
        if steps:
            skipped_steps = list(filter(None, map(set(self._skipped_indexes).intersection, steps)))
            self._early_record_ids = self._get_record_ids(itertools.chain(*skipped_steps))
            self._faulty_record_ids = self._get_record_ids(
                itertools.chain(*skipped_steps[backoff_step_count:])
            )

    def _get_record_ids(self, indexes: Iterable[int]) -> frozenset[int]:
        return frozenset(self._dataset.record_ids[index] for index in indexes)

    def _check_divergence(self, scaler: Any) -> None:
        """Raise InputError if more records have failed only after the last applied step than are faulty."""
        record_ids = self._get_record_ids(self._skipped_indexes)
        if (late_count := len(record_ids - self._early_record_ids)) > max(
            _MAX_LATE_FAILURE_COUNT, len(record_ids & self._faulty_record_ids)
        ):
            reset_scale(scaler)
            self._write_overflows(self._separate_record_ids, None)
            message = (
                f"since the last applied step of task {self._dataset.task.update_id}, the gradients of all "
                f"{late_count} further records are not finite at the minimum loss scale, so the training has "
                "probably diverged. The task's records stay untrained; lower the learning rate and train "
                f"again. The last record is {self._dataset.describe_item(self._skipped_indexes[-1])}"
            )
            if (task := as_distributed_task(self._dataset.task).local_task) is not None:
                task.abandon_attempt(message)  # An own loop may catch the error.
            raise InputError(message)

    def _group_by_record(self, indexes: Iterable[int]) -> dict[int, list[int]]:
        records: dict[int, list[int]] = {}
        for index in indexes:
            records.setdefault(self._dataset.record_ids[index], []).append(index)
        return records

    def _plan_separate_steps(self, indexes: Iterable[int]) -> Plan:
        """Plan the items so that no step has two records."""
        return [step for group in self._group_by_record(indexes).values() for step in self.plan_steps(group)]

    def _separate_records(self, plan: Plan) -> Plan:
        """Move the items of `_separate_record_ids` to steps at the start, which a stopped task runs too."""
        record_ids = self._dataset.record_ids
        indexes = [index for index in _list_indexes(plan) if record_ids[index] in self._separate_record_ids]
        moved_indexes = set(indexes)
        steps = [
            [
                [[index for index in batch if index not in moved_indexes] for batch in rank]
                for rank in step.batches
            ]
            for step in plan
            if not moved_indexes.issuperset(step.list_indexes())
        ]
        return self._plan_separate_steps(self._select_untrained(indexes)) + create_plan(record_ids, steps)

    def _check_skipped_items(self) -> None:
        """Raise InputError if the fault may be the model's, or a record would be done in part."""
        dataset, indexes = self._dataset, self._skipped_indexes
        if not dataset.trained_item_count or not set(indexes).isdisjoint(dataset.list_required_indexes()):
            raise InputError(
                f"no optimizer step trained any of the last {len(indexes)} items of task "
                f"{dataset.task.update_id}: their gradients are not finite at the minimum loss scale, even "
                f"with one record per step. The first is {dataset.describe_item(indexes[0])}"
            )

    def iter_steps(self, plan: Plan) -> Iterator[list[CollatedBatch]]:
        """Yield this rank's batches of each step. They are equally many on all ranks.

        Once the task is stopped or its lease is uncertain, only the steps that finish split records follow.
        """
        dataset = self._dataset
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
            record_ids = self._get_record_ids(planned_step.list_indexes())
            self.is_separate_step = len(record_ids) == 1 and record_ids <= self._separate_record_ids
            yield from steps

    def finish_step(self, batches: Sequence[CollatedBatch], applied: StepFlag) -> None:
        """Record an optimizer step on this rank's `batches`. A flag on the device is not read here."""
        own_indexes = [index for batch in batches for index in batch.indexes]
        own_counts = [batch.token_count for batch in batches]
        results = self._ranks.gather_values(([], []) if applied is False else (own_indexes, own_counts))
        indexes = list(itertools.chain.from_iterable(rank_indexes for rank_indexes, _ in results))
        token_count = sum_token_counts([count for _, counts in results for count in counts])
        if isinstance(applied, torch.Tensor):
            self._dataset.set_states(indexes, State.INCOMPLETE)
            self._pending_steps.append(_PendingStep(applied, indexes, token_count))
        else:
            self._dataset.set_states(indexes, State.TRAINED, token_count)
            self._skipped_step_count += not indexes

    def read_step_flags(self) -> None:
        """Mark the steps whose flags are on the device, with one read. `submit` is refused until then."""
        steps, self._pending_steps = self._pending_steps, []
        flags = torch.stack([step.applied.reshape(()) for step in steps]).tolist() if steps else []
        has_shards = steps and any(map(is_model_sharded, get_account(self._dataset.task).models))
        if has_shards and any(other != flags for other in self._ranks.gather_values(flags)):
            raise InputError(
                "the GradScaler has skipped a step for only some shards of the model, so its records are "
                "partly trained; use the same scaler settings on all ranks, or BF16"
            )
        for step, is_applied in zip(steps, flags, strict=True):
            if is_applied:
                self._dataset.set_states(step.indexes, State.TRAINED, step.token_count)
            else:
                self._dataset.set_states(step.indexes, State.UNTRAINED)
                self._skipped_indexes += tuple(step.indexes)
                self._skipped_step_count += 1

    def _list_untrained_items(self, plan: Plan) -> list[int]:
        """Return the untrained items of the records that have an item in `plan`."""
        record_ids, planned_ids = self._dataset.record_ids, self._get_record_ids(_list_indexes(plan))
        return self._select_untrained(index for index, key in enumerate(record_ids) if key in planned_ids)

    def _validate_batches(self, batches: Iterable[Iterable[int]]) -> list[list[int]]:
        """Return the indexes without declined items. A repeated item raises, so an endless sampler ends."""
        states, planned_indexes, index_lists = self._dataset.states, set[int](), list[list[int]]()
        for batch in batches:
            index_lists.append([])
            for index in map(int, batch):
                if not 0 <= index < len(self._dataset):
                    raise InputError(f"the sampler returned {index=} for {len(self._dataset)} items")
                if index in planned_indexes or states.get_state(index) in (State.TRAINED, State.INCOMPLETE):
                    raise self._dataset.create_repetition_error()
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
            if not self._dataset.check_local_step(planned_step.list_indexes(), is_required):
                return None
            return [batch._replace(data=None) for batch in own_batches]

        results = self._ranks.call_on_all(load_batches)
        rank_batches = [result for result in results if result is not None]
        if len(rank_batches) < len(results):
            return None
        all_batches = list(itertools.chain.from_iterable(rank_batches))
        declined_indexes = [index for batch in all_batches for index in batch.declined_indexes]
        self._dataset.set_states(declined_indexes, State.DECLINED)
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


def _list_indexes(plan: Plan) -> list[int]:
    return [index for step in plan for index in step.list_indexes()]


def _has_min_scale(scaler: Any) -> bool:
    return scaler is not None and scaler.is_enabled() and scaler.get_scale() <= get_min_scale(scaler)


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
