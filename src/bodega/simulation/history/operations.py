"""Flattens a history into arrays with one row per tag per call."""

import dataclasses
import math
from collections.abc import Callable
from typing import Any, Self, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.protocol.records.exclusion_messages import ExcludeTags
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, RegisterTags, Sharing, TagState
from bodega.simulation.history.calls import Call

Column: TypeAlias = npt.NDArray[Any]

# Beside the values of TagState:
MAYBE_WON = 100  # A claim with an unknown outcome.
NOT_DONE = 101  # From a registration.
MAYBE_EXCLUDED = 102  # An exclusion without a successful answer.


@dataclasses.dataclass
class Operations:
    tag: Column  # Numbers the distinct tags from 0.
    state: Column
    session: Column  # 0 for a lookup, and for a registration by a client without a session.
    shard: Column
    offset: Column  # Only meaningful where state is WON.
    start: Column
    end: Column
    call: Column  # The index in the history.

    def select_rows(self, rows: Column) -> Self:
        return type(self)(**{name: column[rows] for name, column in vars(self).items()})

    def describe_row(self, row: int) -> str:
        return ", ".join(f"{name}={column[row]}" for name, column in vars(self).items())


def flatten_operations(
    history: list[Call], find_registrant: Callable[[Call], int], other_tags: bytes
) -> tuple[Operations, int, Column]:
    """Return the operations, the count of distinct tags, and the numbers of `other_tags` among them.

    `find_registrant` returns a session id.
    """
    tag_chunks, state_chunks, won_offset_chunks = [], [], []
    call_rows: list[tuple[int, int, float, float, int]] = []
    for call_index, call in enumerate(history):
        request = call.request
        if not isinstance(request, ClaimTags | LookUpTags | RegisterTags | ExcludeTags):
            continue
        if isinstance(request, ClaimTags) and call.is_unknown:
            states = bytes([MAYBE_WON]) * len(decode_tags(request.tags))
        elif isinstance(request, ExcludeTags) and not call.has_succeeded:
            states = bytes([MAYBE_EXCLUDED]) * len(decode_tags(request.tags))
        elif not call.has_succeeded:
            continue
        elif isinstance(request, RegisterTags):
            sharing = np.frombuffer(call.response.sharing, np.uint8)
            states = (
                np.where(np.isin(sharing, [Sharing.DONE, Sharing.EXCLUDED]), sharing, NOT_DONE)
                .astype(np.uint8)
                .tobytes()
            )
        else:
            states = call.response.states
            if isinstance(request, ClaimTags):
                won_offset_chunks.append(call.response.offsets)
        tag_chunks.append(request.tags)
        state_chunks.append(states)
        session_id = request.session_id if isinstance(request, ClaimTags) else 0
        if isinstance(request, RegisterTags):
            session_id = find_registrant(call)
        call_rows.append((session_id, request.shard, call.start, call.effect_deadline, call_index))

    state = np.frombuffer(b"".join(state_chunks), np.uint8)
    offset = np.zeros(len(state), np.int64)
    offset[state == TagState.WON] = np.frombuffer(b"".join(won_offset_chunks), "<u4")
    call_table = np.array(
        call_rows, dtype=[("session", "i8"), ("shard", "i4"), ("start", "f8"), ("end", "f8"), ("call", "i4")]
    )
    lengths = np.array([len(chunk) for chunk in state_chunks], dtype=np.int64)
    words = decode_tags(b"".join([*tag_chunks, other_tags]))
    tag, tag_count = number_groups(words[:, 0], words[:, 1])
    call_columns = {
        name: np.repeat(call_table[name], lengths) for name in ("session", "shard", "start", "end", "call")
    }
    operations = Operations(tag=tag[: len(state)], state=state, offset=offset, **call_columns)
    operations = operations.select_rows(state != TagState.UNREAD)  # That answer states nothing.
    return operations, tag_count, tag[len(state) :]


def number_groups(*keys: Column) -> tuple[Column, int]:
    """Give equal rows of `keys` equal numbers from 0, ascending with the first key. Also count them."""
    order = np.lexsort(keys[::-1])
    is_first = np.zeros(len(order), dtype=np.bool_)
    is_first[:1] = True
    for key in keys:
        sorted_key = key[order]
        is_first[1:] |= sorted_key[1:] != sorted_key[:-1]
    numbers = np.empty(len(order), np.int64)
    numbers[order] = np.cumsum(is_first) - 1
    return numbers, int(is_first.sum())


def find_group_minimums(groups: Column, values: Column, group_count: int) -> Column:
    """Return the least value of each group, or infinity for an empty one."""
    minimums = np.full(group_count, math.inf)
    np.minimum.at(minimums, groups, values)
    return minimums


def join_rows(left_keys: Column, sorted_right_keys: Column) -> tuple[Column, Column]:
    """Return the row numbers of all pairs with equal keys."""
    starts = np.searchsorted(sorted_right_keys, left_keys, side="left")
    counts = np.searchsorted(sorted_right_keys, left_keys, side="right") - starts
    left_rows = np.repeat(np.arange(len(left_keys)), counts)
    right_rows = np.arange(len(left_rows)) - np.repeat(np.cumsum(counts) - counts - starts, counts)
    return left_rows, right_rows
