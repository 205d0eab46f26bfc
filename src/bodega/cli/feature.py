"""`bodega feature`."""

import asyncio

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import print_progress
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import EnableFeature
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS


@click.group("feature")
def manage_features() -> None:
    """Require features of the members' clients."""


@manage_features.command("enable")
@cluster_argument
@click.argument("name")
def enable_feature(cluster: ClusterDirectory, name: str) -> None:
    """Require the feature NAME for the rest of the run.

    A client that lacks it stops at its next update. `bodega status` lists the members' releases.
    """

    async def call_ledger() -> None:
        async with cluster.connect_as_operator() as router:
            await router.call_leader(EnableFeature(name), COMMAND_TIMEOUT_SECONDS)

    cluster.check_started()
    asyncio.run(call_ledger())
    cluster.save_enabled_feature(name)
    print_progress(f"The run now requires the feature {name}.")
