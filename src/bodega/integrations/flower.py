"""Flower: a client mod and a strategy wrapper (journal/integrations-flower.md).

The mod claims, trains and submits within one message, so no lease has to outlive the ClientApp process and
the update is durable before it is accepted. Flower schedules the rounds; the cluster holds the model.
"""

import asyncio
import contextlib
import json
import logging
import os
import sys
import traceback
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Any, cast

import msgspec
from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, MessageType, MetricRecord, RecordDict
from flwr.client.mod.utils import make_ffn
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAvg, Result, Strategy

from bodega.client.blocking_client import Client
from bodega.client.connection.saved_topology import add_saved_addresses, save_topology
from bodega.client.models.model_copy import fetch_model
from bodega.client.models.model_files import write_model_file
from bodega.client.opening import PathArgument, load_credentials
from bodega.client.pipeline.record_queue import decode_entries
from bodega.client.state_directory import get_default_state_directory
from bodega.client.task import Task
from bodega.integrations.model.model_check import check_tensor_names
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError, OutcomeUnknownError
from bodega.protocol.limits import DEFAULT_MAX_RECORDS
from bodega.protocol.model.model_metadata import BUFFER_NAMES_KEY
from bodega.protocol.tensors import Tensors, view_file
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

logger = logging.getLogger(__name__)

# The key of the ConfigRecord that the strategy adds to an instruction, and the mod to its reply.
RECORD_KEY = "bodega"
_DECLINED_KEY = "bodega-declined"  # In the node's state. Otherwise each client would take them first again.


def save_initial_arrays(
    arrays: ArrayRecord, path: str | os.PathLike[str], *, buffer_names: Collection[str] | None = None
) -> None:
    """Write `arrays` as the file for `bodega init --model`.

    `buffer_names` are the arrays that are statistics, besides those named like BatchNorm's. As trained
    weights they would get momentum, which can make a variance negative.
    """
    tensors = {name: array.numpy() for name, array in arrays.items()}
    vector_names = [name for name, tensor in tensors.items() if tensor.ndim == 1 and tensor.dtype.kind == "f"]
    if buffer_names is None and sum(map(str.isdecimal, vector_names)) >= 2:
        raise InputError(
            "the arrays come from a list, so running means and variances cannot be recognized; build the "
            "ArrayRecord from a state_dict, or pass buffer_names, such as ['2', '3'], or [] if there are none"
        )
    if unknown_names := set(buffer_names or ()) - tensors.keys():
        raise InputError(f"buffer_names has {unknown_names}, which are not names of the arrays")
    metadata = {BUFFER_NAMES_KEY: json.dumps(sorted(buffer_names))} if buffer_names else {}
    write_model_file(Path(path), view_file(tensors, metadata))


class BodegaMod:
    """Runs each train message as one task. List it first, so that other mods see the arrays.

    `create_client` returns an unopened Client for the node. The train function finds the newest model in
    its message, reads its records from `get_task(context)`, and replies with the new arrays. It is not
    called once every record of the node is done. After a step of a PyTorch optimizer, a reply with the
    initial weights is refused unless `allow_unchanged` is set, and one with other weights than that step's,
    as from a mod that clips or adds noise, unless `allow_other_weights` is.
    """

    def __init__(
        self,
        create_client: Callable[[Context], Client],
        max_records: int = DEFAULT_MAX_RECORDS,
        *,
        allow_unchanged: bool = False,
        allow_other_weights: bool = False,
    ) -> None:
        self._create_client = create_client
        self._max_records = max_records
        self._allow_unchanged = allow_unchanged
        self._allow_other_weights = allow_other_weights
        self._tasks: dict[int, Task] = {}  # By node id, while its train function runs.

    def get_task(self, context: Context) -> Task:
        if context.node_id not in self._tasks:
            raise InputError("get_task works only in a train function of a ClientApp that has this mod")
        return self._tasks[context.node_id]

    def __call__(
        self, message: Message, context: Context, call_next: Callable[[Message, Context], Message]
    ) -> Message:
        if message.metadata.message_type.partition(".")[0] != MessageType.TRAIN:
            return call_next(message, context)
        _check_mod_is_first()
        instruction = message.content.config_records.get(RECORD_KEY)
        if instruction is None:
            raise InputError(
                f"the message has no {RECORD_KEY!r} record; the ServerApp must use BodegaStrategy"
            )
        del message.content[RECORD_KEY]  # Flower's clipping mods require exactly one ConfigRecord.
        with contextlib.closing(self._create_client(context)) as client:
            if (run_id := client.credentials.manifest.run_id) != instruction["run-id"]:
                raise InputError(
                    f"the node's credentials are for run {run_id}, "
                    f"the ServerApp's for {instruction['run-id']!r}"
                )
            declined = context.state.config_records.get(_DECLINED_KEY, ConfigRecord({"entries": b""}))
            declined_entries = cast(bytes, declined["entries"])
            client._client._excluded_entries = decode_entries(declined_entries)
            task = next(client.iter_tasks(self._max_records), None)
            if task is None:
                outcome = ConfigRecord({"accepted": False, "complete": client.get_statistics().is_complete})
                return Message(RecordDict({RECORD_KEY: outcome}), reply_to=message)
            names = cast(list[str], instruction["array-names"])
            message.content[str(instruction["arrays-key"])] = _create_array_record(task.load_model(), names)
            config = message.content.config_records.get(str(instruction.get("config-key", "config")))
            if config is not None and task.learning_rate is not None:
                config["lr"] = task.learning_rate
            self._tasks[context.node_id] = task
            try:
                reply = call_next(message, context)
            finally:
                del self._tasks[context.node_id]
            declined_entries += task._call_on_loop(task._state.list_declined_entries()).tobytes()
            context.state[_DECLINED_KEY] = ConfigRecord({"entries": declined_entries})
            if not reply.has_error():
                _add_reported_loss(task, reply)
                allow_unchanged = self._allow_unchanged or not task._state.has_optimizer_steps
                result = task.submit(
                    weights=_pop_arrays(reply),
                    allow_unchanged=allow_unchanged,
                    allow_other_weights=self._allow_other_weights,
                )
                reply.content[RECORD_KEY] = ConfigRecord(
                    {
                        "accepted": result.accepted,
                        "complete": client.get_statistics().is_complete,
                        "update-id": result.update_id,
                        "update-number": result.update_number,
                        "record-count": result.record_count,
                    }
                )
            return reply


class BodegaStrategy(Strategy):
    """Samples, configures and evaluates as `strategy` does, and takes each round's arrays from the cluster.

    `credentials` are those of any member. A ServerApp that restarts continues from the newest model version.
    `completed_node_ids` has the nodes whose records are all done; they get no more train messages.
    """

    def __init__(
        self, strategy: FedAvg, credentials: PathArgument | Credentials, model_timeout_seconds: float = 600.0
    ) -> None:
        if type(strategy).aggregate_train is not FedAvg.aggregate_train:
            raise InputError(
                f"{type(strategy).__name__} has its own aggregate_train, which would have no effect because "
                "the cluster aggregates; use FedAvg or FedProx"
            )
        self.completed_node_ids: set[int] = set()
        self._strategy = strategy
        self._credentials = load_credentials(credentials)
        self._state_directory: Path | None = None  # It is no slot of a client, so it needs no lock.
        with contextlib.suppress(RuntimeError):  # The user has no home directory.
            self._state_directory = get_default_state_directory(self._credentials) / "flower-strategy"
        self._model_timeout_seconds = model_timeout_seconds
        self._array_names: list[str] = []

    def start(self, grid: Grid, initial_arrays: ArrayRecord, *args: Any, **kwargs: Any) -> Result:
        """Like `Strategy.start`. `initial_arrays` gives only the names and their order."""
        self._array_names = list(initial_arrays)
        return super().start(grid, self._fetch_arrays(min_update_number=0), *args, **kwargs)

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        instruction = ConfigRecord(
            {
                "run-id": self._credentials.manifest.run_id,
                "arrays-key": self._strategy.arrayrecord_key,
                "config-key": self._strategy.configrecord_key,
                "array-names": self._array_names,
            }
        )
        # The mod downloads the model from the stores, so the messages carry no arrays.
        messages = list(self._strategy.configure_train(server_round, ArrayRecord(), config, grid))
        for message in messages:
            message.content[RECORD_KEY] = instruction
        return [
            message for message in messages if message.metadata.dst_node_id not in self.completed_node_ids
        ]

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        contents, last_update_number = [], 0
        for reply in replies:
            node_id = reply.metadata.src_node_id
            if reply.has_error():
                logger.warning("node %d failed in round %d: %s", node_id, server_round, reply.error.reason)
                continue
            outcome = reply.content.config_records.get(RECORD_KEY)
            if outcome is None:
                logger.warning("node %d does not use BodegaMod; its arrays are ignored", node_id)
                continue
            if outcome["complete"]:
                self.completed_node_ids.add(node_id)
            if outcome["accepted"]:
                last_update_number = max(last_update_number, cast(int, outcome["update-number"]))
                if reply.content.metric_records:
                    contents.append(reply.content)
        strategy = self._strategy
        metrics = strategy.train_metrics_aggr_fn(contents, strategy.weighted_by_key) if contents else None
        return self._fetch_arrays(last_update_number), metrics

    def configure_evaluate(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        return self._strategy.configure_evaluate(server_round, arrays, config, grid)

    def aggregate_evaluate(self, server_round: int, replies: Iterable[Message]) -> MetricRecord | None:
        return self._strategy.aggregate_evaluate(server_round, replies)

    def summary(self) -> None:
        self._strategy.summary()

    def _fetch_arrays(self, min_update_number: int) -> ArrayRecord:
        return _create_array_record(asyncio.run(self._fetch_model(min_update_number)), self._array_names)

    async def _fetch_model(self, min_update_number: int) -> Tensors:
        credentials = self._credentials
        if self._state_directory:
            credentials = add_saved_addresses(credentials, self._state_directory)
        router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
        try:
            async with asyncio.timeout(self._model_timeout_seconds):
                model = None
                while model is None or model.last_update_number < min_update_number:
                    model = await fetch_model(router, None, min_update_number, model, is_exact=True)
                await router.refresh_topology()
            # Like `add_saved_addresses`, for a state directory that is absent or not writable.
            processes = credentials.topology.processes | router.topology.processes
            topology = msgspec.structs.replace(credentials.topology, processes=processes)
            self._credentials = msgspec.structs.replace(credentials, topology=topology)
            if self._state_directory and router.topology.version > credentials.topology.version:
                with contextlib.suppress(OSError):  # `save_topology` reports it.
                    self._state_directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                    self._state_directory.mkdir(exist_ok=True)
                await save_topology(router, credentials, self._state_directory)
            return model.create_arrays()
        except TimeoutError:
            raise OutcomeUnknownError(
                f"the cluster delivered no model version with update {min_update_number} within "
                f"model_timeout_seconds={self._model_timeout_seconds:g}; `bodega status` shows why"
            ) from None
        finally:
            await router.close()


def _check_mod_is_first() -> None:
    """An earlier mod that clips the arrays or adds noise would run only after their submission."""
    modules = [frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe())]
    if modules.count(make_ffn.__module__) > 1:  # Flower calls each mod through a function of that module.
        raise InputError(
            "BodegaMod must be the first of the ClientApp's mods: it submits the arrays before an earlier "
            "mod could change them"
        )


def _create_array_record(tensors: Tensors, names: list[str]) -> ArrayRecord:
    """Keep the order of `names`: `ArrayRecord.to_numpy_ndarrays` depends on it, and safetensors loses it."""
    check_tensor_names("the names of initial_arrays", names, tensors)
    return ArrayRecord({name: Array(tensors[name]) for name in names})


def _add_reported_loss(task: Task, reply: Message) -> None:
    for metrics in reply.content.metric_records.values():
        loss = metrics.get("train_loss", metrics.get("loss"))
        if isinstance(loss, int | float) and not task._state.records.metrics.has_loss:
            task.add_loss(loss)


def _pop_arrays(reply: Message) -> Tensors:
    keys = list(reply.content.array_records)
    if len(keys) != 1:
        raise InputError(f"the train function's reply has ArrayRecords {keys}, expected exactly one")
    arrays = reply.content.array_records[keys[0]]
    del reply.content[keys[0]]
    return {name: array.numpy() for name, array in arrays.items()}
