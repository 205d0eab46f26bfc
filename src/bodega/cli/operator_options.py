"""Options that the commands of the operator share."""

import click

from bodega.cli.options import PATH
from bodega.cluster.directory import ClusterDirectory

cluster_argument = click.argument(
    "cluster", metavar="DIR", type=PATH, callback=lambda context, parameter, path: ClusterDirectory(path)
)
