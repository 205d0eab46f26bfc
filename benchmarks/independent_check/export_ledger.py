"""Prints the ledger's accepted updates and model versions as JSON: `export_ledger.py CLUSTER_DIRECTORY`."""

import asyncio
import sys

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import ListModelVersions, ListUpdates

TIMEOUT_SECONDS = 30.0


def convert_update(update) -> dict:
    fields = msgspec.structs.asdict(update)
    weight = update.weight and msgspec.structs.asdict(update.weight)
    if weight and weight.get("outer_step"):
        weight["outer_step"] = msgspec.structs.asdict(weight["outer_step"])
    return fields | {"weight": weight}


async def fetch_ledger(directory: str) -> dict:
    updates, versions = [], []
    async with ClusterDirectory(directory).connect_as_operator() as router:
        await router.refresh_topology()
        while page := await router.call_leader(ListUpdates(len(updates)), TIMEOUT_SECONDS):
            updates += map(convert_update, page)
        while page := await router.call_leader(ListModelVersions(len(versions)), TIMEOUT_SECONDS):
            versions += page
        zones = {name: process.zone or process.node for name, process in router.topology.processes.items()}
    return {"updates": updates, "versions": versions, "zones": zones}


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.json.encode(asyncio.run(fetch_ledger(sys.argv[1]))))
