"""Checks after each step that the stores can reproduce every logged version."""

from collections.abc import Callable, Iterator
from typing import Any

from bodega.ledger.commands import AcceptCommand, PublishCommand, decode_command
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.ledger_messages import ModelVersion, Verdict
from bodega.protocol.stores.store_messages import BlobKey
from bodega.simulation.deterministic.scheduler import Scheduler
from bodega.store.service import StoreService


class LogDurabilityChecker:
    """Only a publication or a deletion can break the invariant, so other steps cost nothing."""

    def __init__(self, scheduler: Scheduler) -> None:
        self.is_enabled = True  # A scenario that destroys every copy of a blob turns it off.
        self.unreliable_node = ""  # Its disk may be lost at any time, so its copies do not count.
        self.check_count = 0
        self._scheduler = scheduler
        self._model: ModelVersion | None = None
        self._update_keys: dict[int, BlobKey] = {}  # By update number.
        self._stores: dict[tuple[str, str], list[StoreService]] = {}  # Each start, by node and process.

    def observe_store(self, node: str, name: str, store: StoreService) -> None:
        self._stores.setdefault((node, name), []).append(store)
        remove_blob: Callable[[BlobKey], bool] = store.index.remove_blob

        def remove_checked_blob(key: BlobKey) -> bool:
            self._scheduler.step_check = self._check_copies
            return remove_blob(key)

        store.index.remove_blob = remove_checked_blob  # type: ignore[method-assign]

    def observe_ledger_command(self, data: bytes, result: Any) -> None:
        """Call this for the first application of each command."""
        if isinstance(result, Verdict) and result.accepted:
            if isinstance(command := decode_command(data), AcceptCommand):
                key = format_update_blob_name(command.session_id, command.update_id), command.digest
                self._update_keys.setdefault(result.update_number, key)
        elif isinstance(result, ModelVersion) and isinstance(decode_command(data), PublishCommand):
            self._model, self._scheduler.step_check = result, self._check_copies

    def _check_copies(self) -> None:
        if not (self.is_enabled and self._model and self._model.log):
            return
        self.check_count += 1
        # A store that is down or starting has the blobs that it had when it last ran.
        indexes = [
            next((store for store in reversed(starts) if store.is_loaded), starts[-1]).index
            for (node, _), starts in self._stores.items()
            if node != self.unreliable_node
        ]
        for key in self._iter_input_keys(self._model):
            if not any(key in index.blobs for index in indexes):
                self.is_enabled = False
                self._scheduler.failures.append(
                    f"at {self._scheduler.now:.3f} s, no reliable store has {key[0]}, which the log of "
                    f"model version {self._model.version} needs"
                )
                return

    def _iter_input_keys(self, model: ModelVersion) -> Iterator[BlobKey]:
        """List what a replay reads, independently of the properties that the stores use."""
        for segment in model.log:
            checkpoint = segment.checkpoint
            yield from (location.key for location in checkpoint.weight_locations)
            yield from (location.key for location in checkpoint.state_locations if location)
            yield from (state.location.key for state in checkpoint.round_states)
            numbers = range(checkpoint.last_update_number + 1, segment.cuts[-1] + 1)
            yield from (self._update_keys[number] for number in numbers)
