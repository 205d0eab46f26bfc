"""Prints the ledger's accepted updates and model versions as JSON: `export_ledger.py CLUSTER_DIRECTORY`."""

import asyncio
import sys

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import ListModelVersions, ListUpdates

TIMEOUT_SECONDS = 30.0


async def fetch_ledger(directory: str) -> dict:
    updates, versions = [], []
    async with ClusterDirectory(directory).connect_as_operator() as router:
        await router.refresh_topology()
        while page := await router.call_leader(ListUpdates(len(updates)), TIMEOUT_SECONDS):
            updates += map(msgspec.structs.asdict, page)
        while page := await router.call_leader(ListModelVersions(len(versions)), TIMEOUT_SECONDS):
            versions += page
    return {"updates": updates, "versions": versions}


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.json.encode(asyncio.run(fetch_ledger(sys.argv[1]))))
