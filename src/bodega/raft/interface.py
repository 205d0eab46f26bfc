"""The contract between a Raft replica and the state machine that it replicates."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Any, Protocol, TypeAlias


class Leadership(Protocol):
    """The right to lead one term. Every method raises NotLeaderError once that term has ended."""

    @property
    def next_index(self) -> int:
        """The log index that the next proposal gets."""

    def propose_command(self, command: bytes) -> asyncio.Future[Any]:
        """Append `command` to the log now, or raise a RetryableError and append nothing.

        The future gets the result of `apply_command`, which also proves that this replica still
        led after the call. It fails with OutcomeUnknownError if the term ends first. The caller
        may cancel or ignore it.
        """

    def confirm_leadership(self) -> Awaitable[None]:
        """Wait until all earlier proposals are applied and a majority has confirmed the term.

        The confirmation is requested after this call. Concurrent callers share one round trip.
        """


class StateMachine(Protocol):
    """Replicated state that lives in one directory. All methods run on the event loop.

    An error from any method restarts the replica. After evidence of damage (`is_damage_error`) it
    discards its data and repairs from its peers.
    """

    @property
    def applied_index(self) -> int:
        """Index of the last applied command; right after opening, the last one in the stored state."""

    def apply_command(self, index: int, command: bytes) -> Any:
        """Apply a committed command deterministically. Indexes increase, with gaps."""

    def is_checkpoint_due(self, log_byte_count: int) -> bool:
        """Tell whether to save now, given the command bytes applied since the last checkpoint began."""

    async def save_checkpoint(self) -> int:
        """Make the state durable and return the applied index that it covers.

        Commands are applied meanwhile. Never runs concurrently with itself or `export_snapshot`.
        """

    async def export_snapshot(self, directory: Path) -> int:
        """Fill the empty `directory` with files that open as this state machine; return their index.

        The index is at least that of the last checkpoint. Files are hard links or copies, may be in
        subdirectories, and do not change afterwards.
        """

    async def verify_snapshot(self, directory: Path) -> None:
        """Raise CorruptionError if the received snapshot in `directory` is damaged.

        That error only ends the transfer. Files that `export_snapshot` verifies need no second check.
        """

    async def run_maintenance(self) -> None:
        """Do background work, such as merges and scrubbing, until cancelled."""

    def prepare_leader(self) -> AbstractAsyncContextManager[None]:
        """Load the caches of a leader while still following. On exit, free them unless `run_leader` runs."""

    async def run_leader(self, leadership: Leadership) -> None:
        """Lead until cancelled. Starts once every entry of an earlier term has been applied.

        The call has returned before the next one starts and before `close`.
        """

    async def close(self) -> None:
        """Release resources without saving."""


# Opens the state in a directory, which exists: empty, left by a crash, or a received snapshot.
StateMachineOpener: TypeAlias = Callable[[Path], Awaitable[StateMachine]]
