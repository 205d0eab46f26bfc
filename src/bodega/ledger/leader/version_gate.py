"""Keeps the entries of a later cluster version out of the ledger's log."""

import asyncio
from typing import Any

from bodega.ledger.leader.leadership_proxy import LeadershipProxy
from bodega.protocol.versions import check_cluster_version


class VersionGate(LeadershipProxy):
    """A `Leadership` that refuses an entry whose format version exceeds the applied cluster version."""

    def propose_command(self, command: bytes) -> asyncio.Future[Any]:
        check_cluster_version(self._live.cluster_version, command[0], "this request")
        return self._leadership.propose_command(command)
