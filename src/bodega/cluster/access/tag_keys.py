"""The tag key outside a running cluster: its backup file, and its handover between two operators."""

import contextlib
import logging
from pathlib import Path

import msgspec

from bodega.cluster.access import key_approvals, key_usage
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.plan import describe_node_peer
from bodega.node import layout
from bodega.protocol.config import CONFIG_FORMAT_VERSION, NodeConfig
from bodega.protocol.errors import InputError, NotFoundError, TagKeyMismatchError
from bodega.protocol.identity import Role
from bodega.protocol.run.manifest import Normalization, TagManifest, TagScheme
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import path_exists
from bodega.tagging.key_service import KeyServiceSettings
from bodega.tagging.keys import (
    RUN_SALT_BYTES,
    check_tag_key,
    compute_test_record_key,
    create_tag_manifest,
    derive_tags,
    generate_tag_key,
    replace_run_salt,
)
from bodega.tagging.oprf import RECORD_KEY_BYTES

logger = logging.getLogger(__name__)


class TagKeyFile(msgspec.Struct, frozen=True):
    format_version: int
    scheme: TagScheme
    tag_key: bytes
    has_one_operator: bool = False  # Exported from nodes that require no approvals.

    def __repr__(self) -> str:
        return f"TagKeyFile(scheme={self.scheme!r})"


class TagManifestFile(msgspec.Struct, frozen=True):
    """Public: what `bodega init` needs to know about a key that it does not hold."""

    format_version: int
    tags: TagManifest  # With normalization=exact.
    test_record_key: bytes = b""  # Of `tags`. Early builds of release 0.1.0 did not write it.
    test_record_keys: dict[Normalization, bytes] = {}  # Of the other normalizations, since release 0.2.0.


def generate_key_file(scheme: TagScheme) -> TagKeyFile:
    return TagKeyFile(CONFIG_FORMAT_VERSION, scheme, generate_tag_key(scheme))


def create_manifest_file(key: TagKeyFile) -> TagManifestFile:
    record_keys = {name: compute_test_record_key(key.scheme, key.tag_key, name) for name in Normalization}
    tags = create_tag_manifest(key.scheme, key.tag_key, Normalization.EXACT)
    return TagManifestFile(CONFIG_FORMAT_VERSION, tags, record_keys.pop(Normalization.EXACT), record_keys)


def read_tag_manifest(path: Path, normalization: Normalization) -> TagManifest:
    """Return a manifest with its own salt, so that the tags of two runs from one file cannot be linked."""
    file = read_config_file(path, TagManifestFile)
    if normalization != Normalization.EXACT and normalization not in file.test_record_keys:
        raise InputError(
            f"{path} has no test record for normalization={normalization}; "
            "repeat `bodega key manifest` with this release, or pass --normalization exact"
        )
    if not file.test_record_key:
        logger.warning("%s fixes the run's salt; for another run, repeat `bodega key manifest`", path)
        return file.tags
    test_record_key = file.test_record_keys.get(normalization, file.test_record_key)
    if (
        {len(file.test_record_key), len(test_record_key)} != {RECORD_KEY_BYTES}
        or len(file.tags.run_salt) != RUN_SALT_BYTES
        or derive_tags(file.test_record_key, file.tags.run_salt).tobytes() != file.tags.test_tag
    ):
        raise InputError(f"{path} is damaged: test_record_key and run_salt do not give test_tag")
    return replace_run_salt(msgspec.structs.replace(file.tags, normalization=normalization), test_record_key)


def find_tag_key(cluster: ClusterDirectory) -> TagKeyFile:
    """Return the key from the cluster's own files, unless a separate operator holds it."""
    plan = cluster.read_config().plan
    keys, has_approvals = [plan.shared_tag_key], False
    for process in plan.topology.processes.values():
        config_path = layout.get_config_path(cluster.get_node_directory(process.node))
        if process.role == ProcessRole.KEY_SERVICE and path_exists(config_path):
            try:
                keys.append((config := read_config_file(config_path, NodeConfig)).tag_key)
                has_approvals |= key_approvals.requires_approval(config)
            except InputError as error:
                logger.warning("%s", error)  # Another node may have the key.
    if not any(keys):
        raise NotFoundError(f"no node directory in {cluster.path} holds the tag key")
    for key in filter(None, keys):
        with contextlib.suppress(TagKeyMismatchError):
            check_tag_key(plan.manifest.tags, key)
            return TagKeyFile(CONFIG_FORMAT_VERSION, plan.manifest.tags.scheme, key, not has_approvals)
    raise NotFoundError(f"every tag key in {cluster.path} is damaged: none matches the run manifest")


def read_node_tag_key(node_directory: Path) -> TagKeyFile:
    config = read_config_file(layout.get_config_path(node_directory), NodeConfig)
    if not config.tag_key:
        raise NotFoundError(f"node {config.name} does not hold the tag key")
    check_tag_key(config.manifest.tags, config.tag_key)
    has_approvals = key_approvals.requires_approval(config)
    return TagKeyFile(CONFIG_FORMAT_VERSION, config.manifest.tags.scheme, config.tag_key, not has_approvals)


def install_tag_key(key: TagKeyFile, node_directory: Path, has_own_operator: bool) -> None:
    """Add the key to a key service node. With `has_own_operator`, the node also requires approvals."""
    config_path = layout.get_config_path(node_directory)
    config = read_config_file(config_path, NodeConfig)
    if describe_node_peer(config.topology, config.name).role != Role.KEY_SERVICE:
        raise InputError(f"{config.name} is not a key service node, so it must not hold the tag key")
    check_tag_key(config.manifest.tags, key.tag_key)
    # Until the node has the key, its files are the registry operator's statements.
    is_new_node = config.tag_key != key.tag_key
    if has_own_operator and (is_new_node or not key_approvals.requires_approval(config)):
        key_usage.check_node_stopped(node_directory)
        present_numbers = () if is_new_node else key_usage.read_node_usage([node_directory]).keys()
        key_approvals.start_approvals(node_directory, key.tag_key, present_numbers)
        config = _tighten_limits(config) if is_new_node else config
        config = key_approvals.replace_key_settings(config, requires_approval=True)
    write_config_file(config_path, msgspec.structs.replace(config, tag_key=key.tag_key))


def _tighten_limits(config: NodeConfig) -> NodeConfig:
    settings, defaults = config.get_settings("key_service", KeyServiceSettings), KeyServiceSettings()
    names = ("max_evaluations_per_member", "ledger_may_raise_quota")
    return key_approvals.replace_key_settings(
        config, **{name: min(getattr(settings, name), getattr(defaults, name)) for name in names}
    )
