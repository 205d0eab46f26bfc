"""The part of the ledger's state that only grows: accepted updates, rejections and model versions."""

from collections.abc import Iterable
from typing import Protocol, TypeAlias

import msgspec
import xxhash

from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion, Verdict

RejectionKey: TypeAlias = tuple[int, int, str]  # The session id, the member number and the update id.


class UpdateEntry(msgspec.Struct, array_like=True, gc=False):
    update: AcceptedUpdate
    ledger_position: int
    mark: HistoryMark = START_MARK


class History(Protocol):
    def add_update(self, entry: UpdateEntry) -> None: ...

    def add_model(self, model: ModelVersion) -> None: ...

    def add_rejection(self, key: RejectionKey, verdict: Verdict) -> None: ...

    def find_rejection(self, key: RejectionKey) -> Verdict | None: ...

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None: ...

    def read_updates(self, numbers: range) -> list[AcceptedUpdate]: ...

    def read_models(self, versions: range) -> list[ModelVersion]: ...


def add_row_digests(digest: bytes, rows: Iterable[UpdateEntry | ModelVersion]) -> bytes:
    """Return `digest` with `rows` added, in any order and grouping. The digest of no rows is empty.

    Replicas store this digest, each up to another row. So it names its fields, and a later release that
    adds a field to a row must not add it here.
    """
    total = int.from_bytes(digest)
    for row in rows:
        fields: tuple[object, ...]
        if isinstance(row, ModelVersion):
            fields = row.version, row.digest, row.last_update_number
        else:
            update, weight = row.update, row.update.weight
            fields = (
                *(
                    row.ledger_position,
                    update.update_number,
                    update.session_id,
                    update.update_id,
                    update.digest,
                ),
                *(update.member_number, update.base_version, update.record_count, update.work),
                weight
                and (weight.nominal_share, weight.share, weight.round_progress, weight.lookahead_factor),
                weight and (weight.clip_factor, weight.buffer_clip_factor),
            )
        total ^= xxhash.xxh3_128_intdigest(msgspec.msgpack.encode(fields))
    return total.to_bytes(16).lstrip(b"\0")
