"""Options that the commands of a member share."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import click

from bodega.cli.options import PATH, print_progress
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.recipe_rows import TEMPLATE_FIELDS
from bodega.protocol.run.manifest import TEMPLATE_VARIABLES_IDENTITY_VERSION, TagManifest

CommandT = TypeVar("CommandT", bound=Callable[..., Any])

credentials_option = click.option(
    "--credentials",
    required=True,
    type=PATH,
    metavar="FILE",
    help="The member's credentials, from `bodega member add`.",
)

state_directory_option = click.option(
    "--state-directory",
    type=click.Path(path_type=Path, file_okay=False),
    help="Where tags are cached.  [default: under $XDG_CACHE_HOME or ~/.cache]",
)

other_fields_option = click.option(
    "--allow-other-fields",
    is_flag=True,
    help="Confirm a --text-field that differs from that of the run's recipe, or messages stored as strings.",
)


def add_format_options(command: CommandT) -> CommandT:
    """Add the fields of SourceOptions."""
    decorators = [
        click.option(
            "--text-field",
            multiple=True,
            metavar="FIELD",
            callback=lambda _context, _option, paths: paths or None,
            help="The field, or dotted path, that identifies a record. Repeat it for several fields, "
            "in the same order on every member.  [default: the recipe's, else text]",
        ),
        click.option("--encoding", default="utf-8", show_default=True, help="The encoding of text files."),
        click.option(
            "--format",
            type=click.Choice([member.value for member in SourceFormat]),
            help="The format of every file.  [default: from its extension]",
        ),
        click.option("--skip-invalid", is_flag=True, help="Skip and count malformed records."),
    ]
    return _apply_decorators(command, decorators)


def add_source_options(command: CommandT, requires_data: bool = True) -> CommandT:
    """Add DATA... and the options that say how to read and tag it."""
    decorators = [
        click.argument("data", nargs=-1, required=requires_data),
        state_directory_option,
        add_format_options,
        click.option(
            "--tagging-workers",
            "tagging_worker_count",
            type=click.IntRange(min=0),
            help="Threads that tag records.  [default: half of the cores, at most 8]",
        ),
    ]
    return _apply_decorators(command, decorators)


def _apply_decorators(command: CommandT, decorators: Sequence[Callable[..., Any]]) -> CommandT:
    for decorator in reversed(decorators):
        command = decorator(command)
    return command


def print_fields(options: SourceOptions, tag_manifest: TagManifest) -> None:
    """A report with the wrong fields looks like any other."""
    print_progress(f"Records are selected by the fields {list(options.field_paths)}.")
    if tag_manifest.has_passages:
        print_progress("This run matches passages, so every count of records is one of passages.")
    elif options.recipe and tag_manifest.identity_version >= TEMPLATE_VARIABLES_IDENTITY_VERSION:
        print_progress(f"A chat matches only chats that also have its values of {list(TEMPLATE_FIELDS)}.")
