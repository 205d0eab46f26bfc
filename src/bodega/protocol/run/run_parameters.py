"""The run parameters: the configuration fields that determine what the stored data means.

They must be equal on all processes for the whole run. docs/architecture.md lists what each one affects.
"""

import hashlib
import reprlib
from collections.abc import Iterable, Iterator
from typing import Annotated, Any, Protocol

import msgspec

from bodega.protocol.errors import InputError
from bodega.protocol.history import HistoryMark
from bodega.protocol.identity import SERVER_ROLES
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.request import OPERATORS, Request
from bodega.protocol.run.manifest import Aggregation, RunManifest, TensorSpec

MAX_REFUSAL_LENGTH = 4096
_MAX_LISTED_DIFFERENCE_COUNT = 4

_value_formatter = reprlib.Repr()
_value_formatter.maxstring = 80
_format_value = _value_formatter.repr


class ConfigMismatchError(InputError):
    """A configuration file has other run parameters than the stored data or the other processes."""


class RunParameters(msgspec.Struct, frozen=True):
    """It has no secret. A fingerprint is None if the process does not use that field."""

    manifest: RunManifest
    model_schema: str | None = None
    receipt_key: str | None = None


class RunConfig(Protocol):
    """The part that NodeConfig and ClusterPlan have in common."""

    @property
    def manifest(self) -> RunManifest: ...
    @property
    def model_schema(self) -> dict[str, TensorSpec]: ...
    @property
    def receipt_key(self) -> bytes: ...


class ShardPosition(msgspec.Struct, array_like=True):
    """A shard's evidence of how many events the ledger had after one of its entries."""

    mark: HistoryMark
    ledger_position: int
    may_be_truncated: bool  # A batch that has reached its size limit gives only a lower bound.


class ParameterReport(msgspec.Struct):
    parameters: RunParameters
    is_recorded: bool  # They are final, and are stored with the process's data.
    is_accepted: bool  # The process's service runs with them.
    is_verified: bool = False  # They match cluster.toml, or a shard's log confirms the ledger's replay.
    shard_positions: list[ShardPosition] = []  # Of its stored shards, until it has a record.


class GetRunParameters(Request[ParameterReport]):
    roles = frozenset(SERVER_ROLES) | OPERATORS


class CompareClusterFile(Request[str]):
    """Give a process the parameters in cluster.toml. It returns its differences from them, or ""."""

    roles = OPERATORS
    parameters: RunParameters


class ReportStartRefusal(Request[None]):
    """Tell a registry why a process of the sender's node refuses to start, for `bodega status`."""

    roles = frozenset(SERVER_ROLES)
    process_name: str
    message: Annotated[str, msgspec.Meta(max_length=MAX_REFUSAL_LENGTH)]  # Empty once it has started.


def compute_run_parameters(config: RunConfig) -> RunParameters:
    return RunParameters(
        config.manifest,
        f"{len(config.model_schema)} tensors, {format_fingerprint(config.model_schema)}",
        format_fingerprint(config.receipt_key),
    )


def format_fingerprint(value: object) -> str:
    data = msgspec.msgpack.encode(value, order="deterministic")
    return f"fingerprint {hashlib.blake2b(data, digest_size=8, person=b'run parameters').hexdigest()}"


def describe_differences(actual: RunParameters, expected: RunParameters, source: str) -> str:
    """Return each differing field with both values, or "". `source` says where `expected` is from."""
    differences = [
        f"{name}={_format_value(actual_value)}, but {source} has {_format_value(expected_value)}"
        for field in RunParameters.__struct_fields__
        if None not in (values := (getattr(actual, field), getattr(expected, field)))
        for name, actual_value, expected_value in _iter_differences(field, *msgspec.to_builtins(values))
    ]
    return "; ".join(differences[:_MAX_LISTED_DIFFERENCE_COUNT])


def check_run_parameters(path: object, actual: RunParameters, expected: RunParameters, source: str) -> None:
    """Raise ConfigMismatchError if `actual`, which is from the file at `path`, differs from `expected`."""
    if differences := describe_differences(actual, expected, source):
        raise create_mismatch_error(path, differences)


def check_aggregation(path: object, aggregation: Aggregation, updates: Iterable[AcceptedUpdate]) -> None:
    """Exactly the updates of a `mean` run have a weight. Those of format 1 lack it, and `receipt_stores`."""
    for update in updates:
        expected = Aggregation.MEAN if update.weight else Aggregation.SUM
        if aggregation != expected and (update.weight or update.receipt_stores):
            raise create_mismatch_error(
                path,
                f"manifest.aggregation='{aggregation}', but the ledger accepted update "
                f"{update.update_number} with '{expected}'",
            )


def create_mismatch_error(path: object, differences: str) -> ConfigMismatchError:
    return ConfigMismatchError(
        f"{path} has {differences}. Nothing was changed. Revert the edit: these fields keep the values that "
        "`bodega init` wrote. `bodega settings DIR` changes the lease and the progress timeout."
    )


def _iter_differences(name: str, actual: Any, expected: Any) -> Iterator[tuple[str, Any, Any]]:
    if isinstance(actual, dict) and isinstance(expected, dict):
        for key in actual | expected:
            yield from _iter_differences(f"{name}.{key}", actual.get(key), expected.get(key))
    elif actual != expected and repr(actual) != repr(expected):  # NaN is not equal to itself.
        yield name, actual, expected
