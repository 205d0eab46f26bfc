"""The synchronous client: an AsyncClient whose event loop runs on a background thread."""

import contextlib
import inspect
import os
from collections.abc import Callable, Iterator
from typing import Any, Concatenate, ParamSpec, Self

from bodega.client.async_client import AsyncClient
from bodega.client.models.model_export import ExportedModel
from bodega.client.opening import PathArgument
from bodega.client.statistics import Statistics
from bodega.client.task import Task, call_on_loop
from bodega.protocol.config import Credentials
from bodega.protocol.limits import DEFAULT_MAX_RECORDS

Parameters = ParamSpec("Parameters")


def _copy_signature(
    source: Callable[Concatenate[Any, Parameters], None],
) -> Callable[[Callable[..., None]], Callable[Concatenate[Any, Parameters], None]]:
    """Give a method the parameters of `source`, for type checkers, `help` and `inspect`."""

    def set_signature(method: Callable[..., None]) -> Callable[..., None]:
        vars(method)["__signature__"] = inspect.signature(source)
        return method

    return set_signature


class Client:
    """See AsyncClient. Use it with `with`; tagging, claiming and takeovers go on during training steps."""

    @_copy_signature(AsyncClient.__init__)
    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._client = AsyncClient(*arguments, **options)
        self.credentials = self._client.credentials
        self._thread = self._client._start_thread()
        self._loop = self._thread.loop
        self._pid = os.getpid()

    def __enter__(self) -> Self:
        try:
            with self._client._install_signal_handlers():
                call_on_loop(self._loop, self._pid, self._client._open_engine())
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        with self._client._signal_handlers:
            self.close()

    def close(self) -> None:
        """Wait a bounded time for pending verdicts, then close the session, which frees its claims."""
        if not self._loop.is_closed() and os.getpid() == self._pid:
            self._thread.request_stop()
            self._thread.join()

    def iter_tasks(
        self, max_records: int = DEFAULT_MAX_RECORDS, *, max_seconds: float | None = None
    ) -> Iterator[Task]:
        """See `AsyncClient.iter_tasks`."""
        while state := call_on_loop(
            self._loop, self._pid, self._client._start_next_task(max_records, max_seconds)
        ):
            yield Task(state, self._loop)

    def stop(self) -> None:
        """See `AsyncClient.stop`. Safe on any thread and in a signal handler."""
        self._client.stop()

    def download_model(self, output_path: PathArgument, *, allow_incomplete: bool = False) -> ExportedModel:
        """See `AsyncClient.download_model`."""
        return call_on_loop(
            self._loop, self._pid, self._client.download_model(output_path, allow_incomplete=allow_incomplete)
        )

    def get_statistics(self) -> Statistics:
        """Safe on any thread, and after `close`."""
        return self._client.get_statistics()

    def count_distinct_records(self) -> int:
        """Wait until every record is tagged, and count the distinct ones."""
        return call_on_loop(self._loop, self._pid, self._client.count_distinct_records())


def download_model(
    credentials: PathArgument | Credentials, output_path: PathArgument, *, allow_incomplete: bool = False
) -> ExportedModel:
    """Write the model with every update accepted so far, as `bodega model download` does."""
    with contextlib.closing(Client(credentials, source=[])) as client:
        return client.download_model(output_path, allow_incomplete=allow_incomplete)
