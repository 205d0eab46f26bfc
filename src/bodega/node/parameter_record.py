"""Stores the run parameters with each process's data, and compares them with the files on this machine."""

import contextlib
import logging
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bodega.node import layout
from bodega.node.run_identity import check_stored_run, read_run_ids
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.run.manifest import RunManifest, TensorSpec
from bodega.protocol.run.run_parameters import RunParameters, check_run_parameters, compute_run_parameters
from bodega.protocol.topology import ProcessRole
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.config_file import read_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import match_paths, path_exists

logger = logging.getLogger(__name__)

RECORD_FILE_NAME = "run-parameters"
CLUSTER_COPY_FILE_NAME = "cluster-parameters"  # Those of cluster.toml, from CompareClusterFile.
_FORMAT_VERSION = 1


class _ClusterPlan(msgspec.Struct):
    manifest: RunManifest
    model_schema: dict[str, TensorSpec]
    receipt_key: bytes


class _ClusterFile(msgspec.Struct):
    """The part of cluster.toml that a node compares itself with."""

    plan: _ClusterPlan


def select_parameters(parameters: RunParameters, role: ProcessRole) -> RunParameters:
    """Leave out the fields that `role` does not use, which its file may lack."""
    if role in (ProcessRole.GATEWAY, ProcessRole.KEY_SERVICE):
        return RunParameters(parameters.manifest)
    return replace(parameters, receipt_key=None) if role == ProcessRole.AGGREGATOR else parameters


def read_record(directory: Path, file_name: str = RECORD_FILE_NAME) -> RunParameters | None:
    """Return None if the record is missing or damaged. The peers then supply it."""
    try:
        return read_checked_file(directory / file_name, RunParameters, _FORMAT_VERSION)
    except FileNotFoundError:
        return None
    except (OSError, CorruptionError) as error:
        logger.warning("cannot read the run parameters: %s", error)
        return None


def write_record(
    disk: Disk, directory: Path, parameters: RunParameters, file_name: str = RECORD_FILE_NAME
) -> None:
    write_checked_file(disk, directory / file_name, parameters, _FORMAT_VERSION)


def check_other_files(node_directory: Path, parameters: RunParameters) -> bool:
    """Compare node.toml's `parameters` with gateway.toml, and with cluster.toml if the node is below it.

    Return whether cluster.toml was compared.
    """
    path = layout.get_config_path(node_directory)
    if path_exists(gateway_path := layout.get_gateway_config_path(node_directory)):
        expected = RunParameters(read_config_file(gateway_path, NodeConfig).manifest)
        check_run_parameters(path, parameters, expected, str(gateway_path))
    cluster_path, plan = node_directory.parent.parent / layout.CLUSTER_CONFIG_FILE_NAME, None
    with contextlib.suppress(InputError):  # It is absent, or only the operator's account may read it.
        plan = read_config_file(cluster_path, _ClusterFile).plan
    if plan is None or plan.manifest.run_id != parameters.manifest.run_id:
        return False
    check_run_parameters(path, parameters, compute_run_parameters(plan), str(cluster_path))
    return True


def confirm_parameters(node_directory: Path) -> None:
    """Record node.toml's values for each registry that has data but no record. No record is replaced."""
    config = read_config_file(path := layout.get_config_path(node_directory), NodeConfig)
    parameters = compute_run_parameters(config)
    check_other_files(node_directory, parameters)
    for record_path in match_paths(layout.get_data_directory(node_directory, ""), f"*/{RECORD_FILE_NAME}"):
        if record := read_record(record_path.parent):
            check_run_parameters(path, parameters, record, str(record_path))
    names = config.topology.get_process_names(ProcessRole.REGISTRY)
    directories = [layout.get_data_directory(node_directory, name) for name in names]
    directories = [directory for directory in directories if read_run_ids(directory, config)]
    if not directories:
        raise InputError(
            f"{node_directory} has no registry data; run the command on a server with the ledger"
        )
    for directory in directories:
        check_stored_run(directory, config)
        write_record(Disk(), directory, parameters)
