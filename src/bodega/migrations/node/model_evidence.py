"""Tests the parameters of aggregation against what the run has produced with them."""

import contextlib
import mmap
from collections.abc import Sequence

from bodega.node.layout import get_config_path
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.model.encodings import find_rounded_names
from bodega.protocol.run.manifest import Encoding, WorkUnit
from bodega.protocol.run.run_parameters import check_aggregation, create_mismatch_error
from bodega.protocol.tensors import count_tensor_bytes, encode_header, read_schema
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext


def check_run_results(
    context: ServiceContext, model: ModelVersion | None, updates: Sequence[AcceptedUpdate]
) -> None:
    """Raise ConfigMismatchError if `model` or `updates` cannot be from a run with this configuration."""
    manifest, schema = context.config.manifest, context.config.model_schema
    path = get_config_path(context.node_directory)
    check_aggregation(path, manifest.aggregation, updates)
    if manifest.work_unit == WorkUnit.RECORDS and any(update.work for update in updates):
        raise create_mismatch_error(path, "manifest.work_unit='records', but the ledger counts tokens")
    if model is None or not model.slices:  # Format 1 stored no sizes.
        return
    byte_count = len(encode_header(schema)) + count_tensor_bytes(schema)
    if byte_count != (expected_count := sum(part.byte_count for part in model.slices)):
        raise create_mismatch_error(
            path, f"a model_schema of {byte_count} bytes, but version {model.version} has {expected_count}"
        )
    if model.anchor is not None:
        if manifest.download_encoding == Encoding.EXACT:
            raise create_mismatch_error(
                path, f"manifest.download_encoding='exact', but version {model.version} has an anchor"
            )
    elif bool(find_rounded_names(schema, manifest)) != bool(model.rounded_locations):
        raise create_mismatch_error(
            path,
            f"manifest.download_encoding='{manifest.download_encoding}', but version {model.version} has "
            f"{'a' if model.rounded_locations else 'no'} BF16 copy",
        )


def check_initial_schema(context: ServiceContext) -> None:
    """Raise ConfigMismatchError if an aggregator's initial model is readable and has other tensors."""
    model_path, schema = context.node_directory / INITIAL_MODEL_FILE_NAME, None
    with contextlib.suppress(OSError, ValueError, InputError), model_path.open("rb") as file:
        schema = read_schema(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)))
    if schema is not None and encode_header(schema) != encode_header(context.config.model_schema):
        raise create_mismatch_error(
            get_config_path(context.node_directory), f"a model_schema that differs from that of {model_path}"
        )
