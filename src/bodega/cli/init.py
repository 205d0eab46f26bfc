"""`bodega init`."""

import contextlib
from pathlib import Path
from typing import Any

import click

from bodega.cli.operator_options import this_run_only_option
from bodega.cli.options import PATH, print_progress
from bodega.cli.recipes import base_model_option, create_initial_model
from bodega.client.recipe import Recipe, find_pinned_recipe
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, check_empty, initialize_cluster
from bodega.cluster.planning.granularity import Granularity
from bodega.cluster.planning.machines import MachinesFile
from bodega.protocol.errors import InputError
from bodega.protocol.model.encodings import (
    DIFFERENCES,
    UPLOAD_OPTIONS,
    get_download_option,
    get_upload_option,
)
from bodega.protocol.run.manifest import (
    DEFAULT_LEASE_SECONDS,
    DEFAULT_PROGRESS_TIMEOUT_SECONDS,
    Aggregation,
    Encoding,
    Normalization,
    TagScheme,
    WorkUnit,
)
from bodega.protocol.versions import RELEASE
from bodega.runtime.config_file import read_config_file


@click.command("init")
@click.argument("directory", metavar="DIR", type=PATH)
@click.option("--nodes", "node_count", type=int, help="Server nodes on this host.  [default: 3]")
@click.option(
    "--shards", "shard_count", type=int, help="Fixed for the run.  [default: one per registry process]"
)
@click.option(
    "--registry-processes",
    "registry_process_count",
    type=int,
    help="Per server node.  [default: 2, or 1 with under 4 cores]",
)
@click.option("--key-processes", "key_process_count", type=int, help="Per key node.  [default: 1]")
@click.option(
    "--machines",
    "machines_path",
    type=PATH,
    metavar="FILE",
    help="A TOML file of machines and settings, instead of nodes on this host.",
)
@click.option(
    "--tag-scheme",
    type=click.Choice([scheme.value for scheme in TagScheme]),
    help=f"[default: {TagScheme.RISTRETTO255}]",
)
@click.option(
    "--normalization",
    type=click.Choice([name.value for name in Normalization if name != Normalization.PASSAGES]),
    help="Which texts are one record: equal after NFC; also after unifying line endings and trimming both "
    "ends; also after collapsing white space (best for prose, wrong for programs). Fixed for the run.  "
    "[default: that of --previous-run, else lines]",
)
@click.option(
    "--granularity",
    type=click.Choice([granularity.value for granularity in Granularity]),
    help="What is trained once: each whole record, or each passage of plain text, in whichever document it "
    "occurs. Fixed for the run.  [default: that of --previous-run, else record]",
)
@click.option(
    "--tag-key", "tag_key_path", type=PATH, metavar="FILE", help="Reuse the key from `bodega key export`."
)
@click.option(
    "--tag-manifest",
    "tag_manifest_path",
    type=PATH,
    metavar="FILE",
    help="From `bodega key manifest`, where a separate operator holds the key.",
)
@click.option(
    "--previous-run",
    "previous_run_path",
    type=PATH,
    metavar="DIR",
    help="Keep that run's members, certificate authority and tag key. Its machines and options replace the "
    "defaults. A run on this host must be stopped first, and one on other machines must still serve.",
)
@click.option(
    "--new-tag-key",
    "has_new_tag_key",
    is_flag=True,
    help="With --previous-run, replace its tag key with that of --tag-key or --tag-manifest.",
)
@click.option(
    "--trust-members-file",
    is_flag=True,
    help="Confirm that the directory of --previous-run has every revocation and permission to exclude, if "
    "its ledger does not answer.",
)
@this_run_only_option
@click.option("--lease-seconds", type=float, help=f"[default: {DEFAULT_LEASE_SECONDS:g}]")
@click.option(
    "--progress-timeout-seconds",
    type=float,
    help="A client that holds claims this long without progress gets no more renewals.  "
    f"[default: {DEFAULT_PROGRESS_TIMEOUT_SECONDS:g}]",
)
@click.option(
    "--model",
    "model_path",
    type=PATH,
    metavar="FILE",
    help="The initial model: a safetensors file, the index or directory of its shards, or the directory of "
    "a Transformers checkpoint.  [default: the fake trainer's]",
)
@click.option(
    "--recipe",
    "recipe_path",
    type=PATH,
    metavar="FILE",
    help="A TOML file that names a base model and how to fine-tune it. It replaces --model, and members then "
    "train without code.  [default: that of --previous-run]",
)
@base_model_option
@click.option(
    "--aggregation",
    type=click.Choice([aggregation.value for aggregation in Aggregation]),
    help="[default: mean with --model, else sum]",
)
@click.option(
    "--work-unit",
    type=click.Choice([unit.value for unit in WorkUnit]),
    help="What `mean` weights updates by. Fixed for the run.  [default: tokens]",
)
@click.option(
    "--upload-encoding",
    type=click.Choice(UPLOAD_OPTIONS),
    help="Of the large tensors of members' updates.  "
    "[default: for mean with a model over 1 MiB sampled, or rotated2 with LoRA; else exact]",
)
@click.option(
    "--download-encoding",
    type=click.Choice([Encoding.EXACT.value, Encoding.BF16.value, DIFFERENCES]),
    help="Of the large tensors that tasks start from. Exports are always exact.  "
    "[default: differences for mean with a model over 1 MiB, else exact]",
)
def init_cluster(
    directory: Path,
    machines_path: Path | None,
    trust_members_file: bool,
    this_run_only: bool,
    recipe_path: Path | None,
    base_model_path: Path | None,
    **arguments: Any,
) -> None:
    """Write a cluster's configuration and keys into an empty directory."""
    arguments = {name: value for name, value in arguments.items() if value is not None}
    has_counts = arguments.keys() & {"node_count", "registry_process_count", "key_process_count"}
    if has_counts and (machines_path or "previous_run_path" in arguments):
        option = "--machines" if machines_path else "--previous-run"
        raise InputError(f"{option} replaces --nodes, --registry-processes and --key-processes")
    if machines_path is not None:
        machines_file = read_config_file(machines_path, MachinesFile)
        arguments |= {"machines": machines_file.machines, "settings": machines_file.settings}
    if "previous_run_path" in arguments:
        previous_run = ClusterDirectory(arguments["previous_run_path"])
    elif trust_members_file or this_run_only:
        option = "--trust-members-file" if trust_members_file else "--this-run-only"
        raise InputError(f"{option} has no effect without --previous-run")
    elif arguments["has_new_tag_key"]:
        raise InputError("--new-tag-key has no effect without --previous-run")
    with contextlib.ExitStack() as cleanup:
        if recipe := _choose_recipe(recipe_path, arguments):
            check_empty(directory)  # Before the download of the base model.
            arguments["model_path"] = cleanup.enter_context(create_initial_model(recipe, base_model_path))
        elif base_model_path:
            raise InputError("--base-model has no effect without --recipe")
        cluster = initialize_cluster(
            directory,
            ClusterOptions(
                **arguments, trusts_members_file=trust_members_file, ignores_successors=this_run_only
            ),
        )
    plan = cluster.read_config().plan
    print_progress(
        f"Created {cluster.path}: {len(plan.topology.processes)} processes, {plan.manifest.shard_count} "
        f"shards, {plan.manifest.tags.scheme} tags, {plan.manifest.tags.normalization} normalization, "
        f"{plan.manifest.aggregation} aggregation, {get_upload_option(plan.manifest)} uploads, "
        f"{get_download_option(plan.manifest)} downloads."
    )
    if pinned := find_pinned_recipe(plan.manifest.model_metadata):
        print_progress(f"Its recipe trains {pinned.recipe.model.name} at {pinned.recipe.model.revision}.")
    if "tag_manifest_path" in arguments:
        print_progress("The key's operator must run `bodega key install` on each key service node.")
    if "previous_run_path" in arguments:
        print_progress("Members keep their credentials files, and run `bodega refresh` once this run serves.")
        if arguments["has_new_tag_key"]:
            print_progress(
                "They add --tag-key-fingerprint, with the output of the key operator's `bodega key "
                "fingerprint`, and tag their records again."
            )
        if (
            plan.manifest.tags.identity_version
            > previous_run.read_config().plan.manifest.tags.identity_version
        ):
            print_progress(
                f"Members must first install release {RELEASE}: unlike the previous run, this one refuses "
                "the clients of earlier releases."
            )
    if count := sum(bool(policy.awaited_record_count) for policy in plan.exclusion_policies):
        print_progress(
            f"Training waits for {count} of the members to repeat `bodega exclude`, the last time with "
            "--complete. `bodega exclusions list` names them, and `bodega exclusions end-wait` ends the wait "
            "for one."
        )
    print_start_command(cluster, directory)


def _choose_recipe(recipe_path: Path | None, arguments: dict[str, Any]) -> Recipe | dict[str, str] | None:
    """Return the argument of `create_initial_model`. A file for --model has its recipe in its metadata."""
    if recipe_path and "model_path" in arguments:
        raise InputError("--recipe makes the initial model, so it replaces --model")
    if recipe_path:
        return read_config_file(recipe_path, Recipe)
    if "model_path" in arguments or "previous_run_path" not in arguments:
        return None
    metadata = ClusterDirectory(arguments["previous_run_path"]).read_config().plan.manifest.model_metadata
    return metadata if find_pinned_recipe(metadata) else None


def print_start_command(cluster: ClusterDirectory, directory: Path) -> None:
    if cluster.list_local_processes():
        print_progress(f"Next: bodega up {directory} --detach")
    else:
        print_progress(f"Next: move each of {directory}/nodes/* to its machine and run `bodega serve` on it.")
