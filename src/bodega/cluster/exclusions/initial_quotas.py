"""The quotas of `member add --may-exclude`, which may run while the ledger does not.

The file also tells the next run who may have exclusions, if this run's servers cannot.
"""

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.config import CONFIG_FORMAT_VERSION
from bodega.protocol.exclusion_messages import GetExclusionPolicies, SetExclusionQuota
from bodega.protocol.exclusions import ExclusionPolicy
from bodega.runtime.config_file import read_config_file, write_config_file

_FILE_NAME = "exclusion-quotas.toml"


class _QuotasFile(msgspec.Struct):
    format_version: int
    policies: list[ExclusionPolicy]


def read_initial_policies(cluster: ClusterDirectory) -> list[ExclusionPolicy]:
    path = cluster.path / _FILE_NAME
    return read_config_file(path, _QuotasFile).policies if path.exists() else []


def save_initial_quota(cluster: ClusterDirectory, names: list[str], quota: int) -> None:
    roster = cluster.read_roster()
    new_policies = [
        ExclusionPolicy(member.number, quota) for member in map(roster.find_member, names) if member
    ]
    with cluster.lock_files():
        policies = {policy.member_number: policy for policy in read_initial_policies(cluster) + new_policies}
        write_initial_policies(cluster, list(policies.values()))


def write_initial_policies(cluster: ClusterDirectory, policies: list[ExclusionPolicy]) -> None:
    if policies:
        write_config_file(cluster.path / _FILE_NAME, _QuotasFile(CONFIG_FORMAT_VERSION, policies))


async def deliver_initial_quotas(cluster: ClusterDirectory, timeout_seconds: float = 30.0) -> None:
    """Give the ledger the quotas of the members that have none there. Raises RetryableError in an outage."""
    if not (policies := read_initial_policies(cluster)):
        return
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        known_policies = (await router.call_leader(GetExclusionPolicies(), timeout_seconds)).by_member
        for policy in policies:
            if policy.member_number not in known_policies:
                request = SetExclusionQuota(policy.member_number, policy.quota, is_initial=True)
                await router.call_leader(request, timeout_seconds)
