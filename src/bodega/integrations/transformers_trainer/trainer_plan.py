"""Translates the data loading fields of TrainingArguments to a StepLoader and its plan."""

import functools
import math
from typing import Any

import torch
from transformers.trainer_pt_utils import BatchRebalanceSampler, get_length_grouped_indices
from transformers.trainer_utils import seed_worker

from bodega.integrations.batches.collation import Collator
from bodega.integrations.batches.item_states import State
from bodega.integrations.batches.step_loader import Plan, StepLoader
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.batches.token_counts import TokenCounter
from bodega.protocol.errors import InputError


def create_loader(
    dataset: TaskDataset, args: Any, collate_items: Collator, count_tokens: TokenCounter | None
) -> StepLoader:
    return StepLoader(
        dataset,
        batch_size=args.train_batch_size // (args.world_size if args.accelerator_config.split_batches else 1),
        accumulation_steps=args.gradient_accumulation_steps,
        collate_fn=collate_items,
        count_tokens=count_tokens,
        num_workers=args.dataloader_num_workers,
        pin_memory=args.dataloader_pin_memory,
        prefetch_factor=args.dataloader_prefetch_factor,
        multiprocessing_context=args.dataloader_multiprocessing_context,
        worker_init_fn=functools.partial(
            seed_worker, num_workers=args.dataloader_num_workers, rank=args.process_index
        ),
    )


def plan_epoch(loader: StepLoader, dataset: TaskDataset, args: Any, input_name: str) -> Plan:
    """Plan one epoch, or as much of it as `max_steps` or a fractional `num_train_epochs` allows."""
    seed = args.seed if args.data_seed is None else args.data_seed
    generator = torch.Generator().manual_seed(seed)
    step_size = args.train_batch_size * args.gradient_accumulation_steps
    plan_order = functools.partial(loader.plan_steps, drop_last=args.dataloader_drop_last)
    match args.train_sampling_strategy:
        case "sequential":
            plan = plan_order()
        case "group_by_length":
            lengths = _list_lengths(dataset, args.length_column_name, input_name)
            plan = plan_order(get_length_grouped_indices(lengths, step_size, generator=generator))
        case "batch_rebalance":
            sampler = BatchRebalanceSampler(
                lengths=_list_lengths(dataset, args.length_column_name, input_name),
                effective_batch_size=step_size,
                dp_size=1,
                grad_accum=args.gradient_accumulation_steps,
                drop_last=args.dataloader_drop_last and len(dataset) >= step_size,
            )
            sampler.set_epoch(seed)
            plan = loader.plan_batches(_remove_repeated_batches(sampler))
        case _:
            plan = plan_order(torch.randperm(len(dataset), generator=generator).tolist())
    step_count = args.max_steps if args.max_steps > 0 else math.ceil(args.num_train_epochs * len(plan))
    return loader.truncate_plan(plan, max(step_count, 1))


def _list_lengths(dataset: TaskDataset, length_name: str, input_name: str) -> list[int]:
    """Return each item's length. An item that is None has length 1, and is declined."""
    lengths, declined_indexes = [], []
    for index in range(len(dataset)):
        if (item := dataset[index]) is None:
            declined_indexes.append(index)
            lengths.append(1)
        elif length_name in item or input_name in item:
            lengths.append(int(item[length_name]) if length_name in item else len(item[input_name]))
        else:
            raise InputError(f"train_sampling_strategy needs {input_name!r} or {length_name!r} in each item")
    # All ranks must plan alike, even if `transform` is random.
    lengths, declined_indexes = dataset.ranks.call_on_first(lambda: (lengths, declined_indexes))
    dataset.set_states(declined_indexes, State.DECLINED)
    return lengths


def _remove_repeated_batches(sampler: BatchRebalanceSampler) -> list[list[int]]:
    """The sampler pads its last step with repeated items, each in a batch of its own."""
    batches, planned_indexes = [], set[int]()
    for batch in sampler:
        if planned_indexes.isdisjoint(batch):
            planned_indexes.update(batch)
            batches.append(batch)
    return batches
