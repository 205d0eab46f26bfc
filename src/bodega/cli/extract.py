"""`bodega extract`: converts TEI, ALTO and EPUB files to JSON Lines."""

import dataclasses
import json
from pathlib import Path

import click

from bodega.cli.options import json_option, output_option, print_progress
from bodega.client.extraction.works import Extractor
from bodega.protocol.errors import InputError
from bodega.runtime.paths import is_directory
from bodega.runtime.temporary_files import open_output_file


@click.command(name="extract")
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@output_option
@click.option(
    "--unit",
    type=click.Choice(["document", "paragraph"]),
    default="document",
    show_default=True,
    help="What one record is. Documents suit a run of passages, and paragraphs a run of records.",
)
@click.option(
    "--notes/--no-notes", default=True, help="Keep each note after its paragraph (default), or drop it."
)
@click.option("--skip-invalid", is_flag=True, help="Skip and list the files that cannot be extracted.")
@json_option
def extract_text(
    paths: tuple[Path, ...], output_path: Path, unit: str, notes: bool, skip_invalid: bool, as_json: bool
) -> None:
    """Write the text of the TEI, ALTO and EPUB files in PATHS as JSON Lines, which `bodega train` reads.

    The ALTO files of one directory are the pages of one document, in the order of their names.
    """
    if output_path.suffix not in (".jsonl", ".ndjson"):
        raise InputError(f"--output {output_path} must end with .jsonl or .ndjson")
    if not is_directory(output_path.parent):
        raise InputError(f"the directory of --output {output_path} does not exist")
    extractor = Extractor(unit == "paragraph", notes, skip_invalid)
    report = extractor.report
    with (
        open_output_file(output_path, is_private=False) as descriptor,
        open(descriptor, "wb", closefd=False) as output,
    ):
        for work in extractor.find_works(paths):
            extractor.write_work(work, output)
        for error in report.errors:
            print_progress(f"Skipped: {error}")
        for name in report.empty_works:
            print_progress(f"Warning: {name} has no text")
        if report.repeated_pages:
            first_path, second_path = report.repeated_pages[0]
            print_progress(
                f"Warning: {len(report.repeated_pages):,} ALTO files name the same image as an earlier one, "
                f"as {second_path} and {first_path} do. The output has the text of both; if they transcribe "
                "the same page, pass only one of them"
            )
        if report.ignored_paths:
            print_progress(
                f"Ignored {len(report.ignored_paths):,} other files, such as {report.ignored_paths[0]}"
            )
        if not report.record_count:
            raise InputError(
                "found no text of a TEI, ALTO or EPUB file; extract archives and compressed files first"
            )
    summary = f"Wrote {report.record_count:,} records from {report.file_count:,} files to {output_path}"
    click.echo(json.dumps(dataclasses.asdict(report)) if as_json else summary)
