"""What the commands that read a recipe share. They import PyTorch only in a run that has one."""

import contextlib
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path

import click

from bodega.client.models.model_files import write_model_file
from bodega.client.recipe import Recipe
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import view_file

base_model_option = click.option(
    "--base-model",
    "base_model_path",
    type=click.Path(path_type=Path, exists=True, file_okay=False),
    metavar="DIR",
    help="A local copy of the recipe's base model and tokenizer.  [default: download from the Hub]",
)


@contextlib.contextmanager
def require_huggingface_extra() -> Iterator[None]:
    try:
        yield
    except ImportError as error:
        raise InputError(
            f"a recipe needs the huggingface extra ({error}); in Bodega's clone, run "
            "`pip install '.[huggingface]'`"
        ) from error


@contextlib.contextmanager
def create_initial_model(recipe: Recipe | Mapping[str, str], base_model_path: Path | None) -> Iterator[Path]:
    """Yield a temporary file for `--model`. `recipe` is a new one, or an earlier run's model metadata."""
    with require_huggingface_extra():
        from bodega.integrations.recipes import loading

    if isinstance(recipe, Recipe):
        loaded = loading.build_recipe(recipe, base_model_path)
    else:
        loaded = loading.load_pinned_recipe(recipe, base_model_path)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "initial.safetensors")
        write_model_file(path, view_file(*loading.describe_recipe_model(loaded)))
        yield path
