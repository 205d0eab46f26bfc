"""The key operator's changes to a key node's approvals, and their handover to another node."""

import contextlib
import os
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from bodega.node import layout
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.tagging.approvals import (
    APPROVALS_FILE_NAME,
    Approval,
    Approvals,
    lock_approvals,
    read_approvals,
    write_approvals,
)
from bodega.tagging.key_service import KeyServiceSettings


def requires_approval(config: NodeConfig) -> bool:
    return config.get_settings("key_service", KeyServiceSettings).requires_approval


def replace_key_settings(config: NodeConfig, **values: Any) -> NodeConfig:
    section = config.settings.get("key_service", {}) | values
    return replace(config, settings=config.settings | {"key_service": section})


def read_approving_config(node_directory: Path) -> NodeConfig:
    config = read_config_file(layout.get_config_path(node_directory), NodeConfig)
    if not (config.tag_key and requires_approval(config)):
        raise InputError(
            f"node {config.name} in {node_directory} does not use approvals; if it is a key node with its "
            "own operator, stop it and run `bodega key install`"
        )
    return config


def update_approvals(node_directory: Path, tag_key: bytes, change: Callable[[Approvals], Approvals]) -> None:
    with lock_approvals(node_directory):
        _write_for_service(node_directory, tag_key, change(read_approvals(node_directory, tag_key)))


def list_present_members(member_numbers: Iterable[int]) -> dict[int, Approval]:
    """Return approvals for the members that have tagged while none were required."""
    return dict.fromkeys(member_numbers, Approval("", is_verified=False))


def start_approvals(node_directory: Path, tag_key: bytes, present_numbers: Iterable[int]) -> None:
    """Keep imported approvals, and discard a file that the holder of `tag_key` has not written."""
    with lock_approvals(node_directory):
        approvals = Approvals()
        with contextlib.suppress(InputError):
            approvals = read_approvals(node_directory, tag_key)
        members = list_present_members(present_numbers) | approvals.members
        _write_for_service(node_directory, tag_key, replace(approvals, members=members))


def import_approvals(
    sources: dict[Path, NodeConfig], target_directories: list[Path], present_numbers: Iterable[int]
) -> None:
    """Replace the targets' approvals. `present_numbers` apply only if no source has required any."""
    if not (tag_key := next((config.tag_key for config in sources.values() if config.tag_key), b"")):
        return
    lists = [read_approvals(path, tag_key) for path, config in sources.items() if requires_approval(config)]
    members = {number: approval for item in lists for number, approval in item.members.items()}
    for directory in target_directories:
        config = read_config_file(layout.get_config_path(directory), NodeConfig)
        target_key = config.tag_key or tag_key  # They differ in a run with a new tag key.
        if lists:
            with lock_approvals(directory):
                _write_for_service(directory, target_key, Approvals(lists[0].contact, members))
            config = replace_key_settings(config, requires_approval=True)
            write_config_file(layout.get_config_path(directory), config)
        elif requires_approval(config) or not config.tag_key:  # `key install` may follow.
            start_approvals(directory, target_key, present_numbers)


def inherit_owner(path: Path) -> None:
    """Give what root has created to the owner of its directory, who runs the service."""
    if os.geteuid() == 0 and (parent := path.parent.stat()).st_uid != 0:
        os.chown(path, parent.st_uid, parent.st_gid, follow_symlinks=False)


def _write_for_service(node_directory: Path, tag_key: bytes, approvals: Approvals) -> None:
    write_approvals(node_directory, tag_key, approvals)
    inherit_owner(node_directory / APPROVALS_FILE_NAME)
