"""Writes the directory of a finished run: its report, its model and a model card."""

import contextlib
import json
from pathlib import Path

import msgspec

from bodega.client.models.model_export import ExportedModel
from bodega.client.models.model_files import TRANSFORMERS_FILE_NAME, choose_output_file
from bodega.client.recipe import find_pinned_recipe
from bodega.cluster.report import RunReport, describe_missing_statements, format_csv, list_totals
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import ADAPTER_CONFIG_KEY, TRANSFORMERS_CONFIGS_KEY
from bodega.protocol.run.manifest import RunManifest
from bodega.runtime.paths import match_paths
from bodega.runtime.temporary_files import open_output_file

REPORT_FILE_NAME = "report.json"
_TEMPORARY_FILE_PATTERN = f"*.{'[0-9a-f]' * 16}.tmp"  # What a kill leaves of `open_output_file`.


def prepare_output_directory(directory: Path, manifest: RunManifest) -> Path:
    """Return the model's path. `directory` must be new, empty, or the output for this run."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        # A kill can leave the temporary file of the report, which is written first.
        names = sorted(
            path.name for path in directory.iterdir() if not path.match(f"{REPORT_FILE_NAME}.*.tmp")
        )
    except OSError as error:
        raise InputError(f"cannot use --output {directory} as a directory: {error.strerror}") from error
    if names and _read_run_id(directory) != manifest.run_id:
        raise InputError(
            f"--output {directory} has {names[0]!r}, but no {REPORT_FILE_NAME} of run {manifest.run_id}; "
            "choose a new or empty directory"
        )
    for path in match_paths(directory, _TEMPORARY_FILE_PATTERN):  # They must not be published.
        path.unlink()
    metadata = manifest.model_metadata
    has_layout = ADAPTER_CONFIG_KEY in metadata or TRANSFORMERS_CONFIGS_KEY in metadata
    return choose_output_file(directory if has_layout else directory / TRANSFORMERS_FILE_NAME, metadata)


def write_report(directory: Path, report: RunReport) -> None:
    _write_file(directory / REPORT_FILE_NAME, msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    _write_file(directory / "report.csv", format_csv(report).encode())


def write_model_card(directory: Path, manifest: RunManifest, report: RunReport, model: ExportedModel) -> None:
    """The card is meant for publication, so it names no member."""
    pinned = find_pinned_recipe(manifest.model_metadata)
    header = ["tags: [bodega]"]
    if pinned:
        library = "peft" if pinned.recipe.adapter else "transformers"
        header += [f"base_model: {json.dumps(pinned.recipe.model.name)}", f"library_name: {library}"]
    trainer_count = sum(row.trained_record_count > 0 for row in report.members)
    lines = [
        *["---", *header, "---", "", f"# The model of run {report.run_id}", ""],
        f"{trainer_count:,} members trained this model with Bodega, which trains each distinct one of their "
        f"{report.unit} at most once. `{model.path.name}` is version {model.version}, with "
        f"{model.update_count:,} updates and the aggregation `{manifest.aggregation}`.",
        *["", f"| | {report.unit.capitalize()} | Estimated tokens |", "|---|---|---|"],
        *(
            f"| {label} | {count:,} | {'' if tokens is None else f'{tokens:,}'} |"
            for label, count, tokens in list_totals(report)
        ),
        "",
        "The registry counted what was trained. The other counts are the members' own statements.",
        *describe_missing_statements(report),
    ]
    if model.skipped_update_count:
        lines.append(f"The model lacks {model.skipped_update_count:,} lost updates that count as trained.")
    if pinned:
        # JSON escapes line breaks, so no text of the recipe can end the indented block.
        recipe = msgspec.json.format(msgspec.json.encode(pinned.recipe)).decode()
        lines += ["", "## Recipe", "", *(f"    {line}" for line in recipe.split("\n"))]
    _write_file(directory / "README.md", "\n".join([*lines, ""]).encode())


def _read_run_id(directory: Path) -> str | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode((directory / REPORT_FILE_NAME).read_bytes(), type=RunReport).run_id
    return None


def _write_file(path: Path, data: bytes) -> None:
    with (
        open_output_file(path, is_private=False) as descriptor,
        open(descriptor, "wb", closefd=False) as file,
    ):
        file.write(data)
