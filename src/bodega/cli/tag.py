"""`bodega tag`: fills the tag cache ahead of training."""

import asyncio
import json
from pathlib import Path
from typing import Any

import click

from bodega.cli.member_options import add_source_options, credentials_option
from bodega.cli.options import json_option
from bodega.cli.record_listing import describe_unit
from bodega.cli.tagging import open_tagged_corpus


@click.command(name="tag")
@credentials_option
@add_source_options
@json_option
def tag_records(credentials: Path, as_json: bool, **source_options: Any) -> None:
    """Tag the records in DATA, so that a later `bodega train` needs no key service and no time to tag.

    Give that command the same DATA, --state-directory and source options. Nothing is registered or claimed.
    """

    async def fill_cache() -> dict[str, Any]:
        async with open_tagged_corpus(
            credentials, allow_other_fields=True, is_training=True, **source_options
        ) as (
            member,
            windows,
        ):
            return {
                "record_count": sum([len(tags) async for tags in windows]),
                "distinct_record_count": await asyncio.to_thread(member.corpus.count_distinct_records),
                "cached_record_count": member.corpus.cached_record_count,
                "invalid_record_count": member.corpus.invalid_record_count,
                "state_directory": str(member.state_directory),
                **describe_unit(member.corpus),
            }

    summary = asyncio.run(fill_cache())
    text = (
        "{record_count:,} {unit} ({distinct_record_count:,} distinct) are tagged in {state_directory}; "
        "{cached_record_count:,} were cached already, and {invalid_record_count:,} invalid ones were skipped"
    )
    click.echo(json.dumps(summary) if as_json else text.format(**{"unit": "records"} | summary))
