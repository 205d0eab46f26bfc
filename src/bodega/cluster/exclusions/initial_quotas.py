"""The permissions to exclude that the operator's directory has given, perhaps before the first start.

`bodega up` delivers them. They also tell a new run who may have exclusions, if the servers cannot.
"""

from collections.abc import Iterable

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.config import CONFIG_FORMAT_VERSION
from bodega.protocol.records.exclusion_messages import GetExclusionPolicies, SetExclusionQuota
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import path_exists

_FILE_NAME = "exclusion-quotas.toml"


class _QuotasFile(msgspec.Struct):
    format_version: int = CONFIG_FORMAT_VERSION
    is_suspended: bool = False  # Ignored: release 0.6.0 set it only with a claim in `successor-runs`.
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


async def deliver_initial_quotas(cluster: ClusterDirectory, timeout_seconds: float = 30.0) -> None:
    """Give the ledger the quotas that it lacks. Raises RetryableError in an outage."""
    content = _read_file(cluster)
    if not content.policies:
        return
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        known = await router.call_leader(GetExclusionPolicies(), timeout_seconds)
        for policy in content.policies:
            if policy.member_number not in known.by_member:
                request = SetExclusionQuota(policy.member_number, policy.quota, is_initial=True)
                await router.call_leader(request, timeout_seconds)


def _read_file(cluster: ClusterDirectory) -> _QuotasFile:
    path = cluster.path / _FILE_NAME
    return read_config_file(path, _QuotasFile) if path_exists(path) else _QuotasFile()
