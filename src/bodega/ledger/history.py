"""The part of the ledger's state that only grows: accepted updates and model versions."""

from typing import Protocol

import msgspec

from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion


class UpdateEntry(msgspec.Struct, array_like=True, gc=False):
    update: AcceptedUpdate
    ledger_position: int
    mark: HistoryMark = START_MARK


class History(Protocol):
    def add_update(self, entry: UpdateEntry) -> None: ...

    def add_model(self, model: ModelVersion) -> None: ...

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None: ...

    def read_updates(self, numbers: range) -> list[AcceptedUpdate]: ...

    def read_models(self, versions: range) -> list[ModelVersion]: ...
