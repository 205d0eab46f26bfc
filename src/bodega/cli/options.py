"""Arguments and output that all commands share."""

import logging
from pathlib import Path

import click
import msgspec

PATH = click.Path(path_type=Path)

tag_key_fingerprint_option = click.option(
    "--tag-key-fingerprint",
    metavar="FINGERPRINT",
    help="Accept this new tag key. Take it only from the key service's operator, never from the registry's.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON value.")
output_option = click.option(
    "--output", "output_path", required=True, type=PATH, metavar="FILE", help="The file to write."
)


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)))


def print_progress(message: str) -> None:
    click.echo(message, err=True)


def enable_progress_log() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%X")
