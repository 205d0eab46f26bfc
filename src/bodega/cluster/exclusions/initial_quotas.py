"""What the operator's directory records about exclusions while the ledger may be down.

`bodega up` delivers it. The file also tells the next run who may have exclusions, if the servers cannot.
"""

from collections.abc import Iterable

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.config import CONFIG_FORMAT_VERSION
from bodega.protocol.exclusion_messages import GetExclusionPolicies, SetExclusionQuota, SuspendExclusions
from bodega.protocol.exclusions import ExclusionPolicy
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import path_exists
from bodega.transport.ordered_changes import send_change

_FILE_NAME = "exclusion-quotas.toml"


class _QuotasFile(msgspec.Struct):
    format_version: int = CONFIG_FORMAT_VERSION
    is_suspended: bool = False  # For nodes without a marker (ledger/suspensions.py).
    policies: list[ExclusionPolicy] = []


def read_initial_policies(cluster: ClusterDirectory) -> list[ExclusionPolicy]:
    return _read_file(cluster).policies


def write_initial_policies(cluster: ClusterDirectory, policies: Iterable[ExclusionPolicy]) -> None:
    """A member's last policy replaces its earlier ones."""
    content = _read_file(cluster)
    content.policies = list({policy.member_number: policy for policy in policies}.values())
    if content.policies:
        write_config_file(cluster.path / _FILE_NAME, content)


def save_initial_quota(cluster: ClusterDirectory, names: list[str], quota: int) -> None:
    members = filter(None, map(cluster.read_roster().find_member, names))
    new_policies = [ExclusionPolicy(member.number, quota) for member in members]
    with cluster.lock_files():
        write_initial_policies(cluster, read_initial_policies(cluster) + new_policies)


def has_undelivered_suspension(cluster: ClusterDirectory) -> bool:
    return _read_file(cluster).is_suspended


def save_suspension(cluster: ClusterDirectory, is_suspended: bool) -> None:
    if not cluster.is_directory or has_undelivered_suspension(cluster) == is_suspended:
        return
    with cluster.lock_files():
        content = msgspec.structs.replace(_read_file(cluster), is_suspended=is_suspended)
        write_config_file(cluster.path / _FILE_NAME, content)


async def deliver_initial_quotas(cluster: ClusterDirectory, timeout_seconds: float = 30.0) -> None:
    """Give the ledger a suspension, and the quotas that it lacks. Raises RetryableError in an outage."""
    content = _read_file(cluster)
    if not (content.policies or content.is_suspended):
        return
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        known = await router.call_leader(GetExclusionPolicies(), timeout_seconds)
        if content.is_suspended:
            if not known.is_suspended:
                await send_change(router, SuspendExclusions(), timeout_seconds)
            save_suspension(cluster, is_suspended=False)
        for policy in content.policies:
            if policy.member_number not in known.by_member:
                request = SetExclusionQuota(policy.member_number, policy.quota, is_initial=True)
                await router.call_leader(request, timeout_seconds)


def _read_file(cluster: ClusterDirectory) -> _QuotasFile:
    path = cluster.path / _FILE_NAME
    return read_config_file(path, _QuotasFile) if path_exists(path) else _QuotasFile()
