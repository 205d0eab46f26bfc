"""`bodega evaluate`: a member scores the run's model on its held-out records."""

import contextlib
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from bodega.cli.member_options import add_format_options, credentials_option, print_fields
from bodega.cli.options import json_option, print_json, print_progress
from bodega.cli.recipes import base_model_option, require_huggingface_extra
from bodega.cli.user_functions import load_function, redirect_stdout_to_stderr
from bodega.client.evaluation import EvaluationResult, iter_evaluations
from bodega.client.opening import load_credentials
from bodega.client.recipe import create_source_options, find_pinned_recipe
from bodega.client.sources.whole_source import read_rows
from bodega.client.training.metrics import MIN_LOSS_RECORD_COUNT
from bodega.protocol.errors import InputError
from bodega.protocol.run.curves import is_valid_loss
from bodega.protocol.tensors import Tensors


@click.command("evaluate")
@credentials_option
@click.argument("data", nargs=-1, required=True)
@add_format_options
@click.option(
    "--scorer",
    "scorer_name",
    metavar="MODULE:FUNCTION",
    help="Called as function(weights, rows) per version; returns (loss_sum, token_count).  "
    "[default: the run's recipe]",
)
@base_model_option
@click.option(
    "--batch-size",
    type=click.IntRange(min=1),
    default=4,
    show_default=True,
    help="With a recipe, the sequences per forward pass.",
)
@click.option(
    "--every",
    "interval_seconds",
    type=click.FloatRange(0, 1e9),
    metavar="SECONDS",
    help="Score a newer version at most this often, until Ctrl-C.  [default: score one version]",
)
@click.option("--report/--no-report", default=True, help="Send the mean loss to the run.  [default: report]")
@json_option
def evaluate_versions(
    credentials: Path,
    data: tuple[str, ...],
    text_field: tuple[str, ...] | None,
    scorer_name: str | None,
    base_model_path: Path | None,
    batch_size: int,
    interval_seconds: float | None,
    report: bool,
    as_json: bool,
    **format_options: Any,
) -> None:
    """Score the newest model version on the held-out records in DATA, and report only the mean loss.

    The records are not tagged, registered or trained. Exits with 1 if the loss is not finite.
    """
    if as_json and interval_seconds is not None:
        raise click.UsageError("--json prints one value, so it cannot be combined with --every")
    member = load_credentials(credentials)
    if not (scorer_name or find_pinned_recipe(member.manifest.model_metadata)):
        raise click.UsageError("this run has no recipe, so pass --scorer MODULE:FUNCTION")
    options = create_source_options(text_field, member.manifest, **format_options)
    if scorer_name and options.recipe:  # Nothing is tagged, and a scorer may parse the strings itself.
        options = replace(options, recipe=replace(options.recipe, allows_serialized_messages=True))
    print_fields(options, member.manifest.tags)
    texts: list[str] = []
    rows = read_rows(list(data), options, texts.extend)
    if not rows:
        raise InputError(f"{', '.join(data)} has no record")
    with redirect_stdout_to_stderr():
        if scorer_name:
            score_rows = load_function("--scorer", scorer_name, "weights", "rows")
        else:
            with require_huggingface_extra():
                from bodega.integrations.recipes import load_recipe
                from bodega.integrations.recipes.scorer import RecipeScorer

            loaded = load_recipe(member, base_model=base_model_path)
            scorer = RecipeScorer(loaded, rows, options.field_paths, batch_size, options.skip_invalid)
            texts = [texts[index] for index in scorer.scored_row_indexes]
            print_progress(f"Scoring {len(texts):,} records on {scorer.device}.")
    distinct_count = len(set(texts))
    if report and distinct_count < MIN_LOSS_RECORD_COUNT:
        report = False
        print_progress(
            f"The loss is not reported: that of fewer than {MIN_LOSS_RECORD_COUNT} distinct records could "
            f"confirm a guess of their text, and DATA has {distinct_count} to score."
        )

    def score_weights(weights: Tensors) -> Any:
        with redirect_stdout_to_stderr():
            return score_rows(weights, rows) if scorer_name else scorer.score_weights(weights)

    results = iter_evaluations(
        member,
        score_weights,
        interval_seconds=interval_seconds or 0,
        record_count=distinct_count or None,
        report=report,
    )
    with contextlib.closing(results):
        if interval_seconds is not None:
            with contextlib.suppress(KeyboardInterrupt):
                for result in results:
                    click.echo(_format_result(result, report))
            return
        result = next(results)
    if as_json:
        print_json(result)
    else:
        click.echo(_format_result(result, report))
    if not is_valid_loss(result.loss):
        raise click.exceptions.Exit(1)


def _format_result(result: EvaluationResult, report: bool) -> str:
    outcome = "reported" if result.is_reported else "not reported"
    if report and is_valid_loss(result.loss) and not result.is_reported:
        outcome = "not recorded, because the most members that the run follows already evaluate"
    return (
        f"Version {result.model_version}: loss {result.loss:.4g} over {result.token_count:,.0f} tokens or "
        f"items; {outcome}"
    )
