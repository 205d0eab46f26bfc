"""Finds the files of a recipe's base model, and refuses those that would make Transformers load others.

The operator chooses the repository, so a member trusts its content no more than the recipe.
`trust_remote_code=False` and `use_safetensors=True` do not cover the settings that are refused here.
"""

import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import huggingface_hub

from bodega.client.models.model_files import ADAPTER_CONFIG_FILE_NAME
from bodega.protocol.errors import InputError
from bodega.runtime.paths import is_directory, path_exists

CONFIG_FILE_NAME = "config.json"
_INDEX_FILE_NAME = "model.safetensors.index.json"
_TOKENIZER_CONFIG_FILE_NAMES = ("tokenizer_config.json", "special_tokens_map.json")

TOKENIZER_PATTERNS = [
    CONFIG_FILE_NAME,
    *_TOKENIZER_CONFIG_FILE_NAMES,
    "added_tokens.json",
    "additional_chat_templates/*.jinja",
    "chat_template.jinja",
    "merges.txt",
    "sentencepiece.bpe.model",
    "sentencepiece.model",
    "spiece.model",
    "tokenizer.json",
    "tokenizer.model",
    "vocab.json",
    "vocab.txt",
]
MODEL_PATTERNS = [*TOKENIZER_PATTERNS, "generation_config.json", _INDEX_FILE_NAME, "model*.safetensors"]

_REFUSED_CONFIG_KEYS = ("configuration_files", "quantization_config", "transformers_weights")
_BUILT_IN_IMPLEMENTATIONS = (None, "eager", "sdpa", "batched_mm", "grouped_mm")  # Others may be Hub kernels.
_match_implementation_key = re.compile(r"_?(attn|experts)_implementation(_internal)?").fullmatch
# Old checkpoints have the two excluded keys, whose values Transformers replaces by the files that it finds.
_match_path_key = re.compile(r"(?!special_tokens_map_file$|tokenizer_file$).*_files?|vocab|merges").fullmatch
_match_shard_name = re.compile(r"[\w.-]+\.safetensors").fullmatch


def download_files(name: str, revision: str, patterns: list[str]) -> Path:
    """Return a directory in the Hub's cache, named by its commit. `name` is never read as a local path."""
    try:
        return Path(huggingface_hub.snapshot_download(name, revision=revision, allow_patterns=patterns))
    except Exception as error:  # The Hub's client and its HTTP library have no common error type.
        raise InputError(
            f"cannot download {name!r} at {revision=}: {error}\nFor a gated model, run `hf auth login`. "
            f"Without access to the Hub, run `hf download {name} --revision {revision} --local-dir DIR` on "
            "another machine, copy DIR here, and pass --base-model DIR (base_model=DIR)"
        ) from error


def check_files(directory: Path) -> None:
    """Raise InputError if loading `directory` could run code, unpickle a file or read one outside it."""
    if not is_directory(directory):
        raise InputError(f"the base model {directory} is not a directory")
    if setting := next(_iter_refused_settings(directory), None):
        raise InputError(
            f"{directory} has {setting}, which can make Transformers load code or other files; a recipe "
            "needs a plain, unquantized safetensors checkpoint"
        )


def _iter_refused_settings(directory: Path) -> Iterator[str]:
    if path_exists(directory / ADAPTER_CONFIG_FILE_NAME):
        yield f"an {ADAPTER_CONFIG_FILE_NAME}"
    for key, value in _read_settings(directory / CONFIG_FILE_NAME):
        is_kernel = _match_implementation_key(key) and value not in _BUILT_IN_IMPLEMENTATIONS
        if is_kernel or (key in _REFUSED_CONFIG_KEYS and value is not None):
            yield f"{key}={value!r:.80} in {CONFIG_FILE_NAME}"
    for key, value in _read_settings(directory / _INDEX_FILE_NAME):
        for shard_name in value.values() if key == "weight_map" and isinstance(value, dict) else ():
            if not _match_shard_name(str(shard_name)):
                yield f"the shard {shard_name!r:.80} in {_INDEX_FILE_NAME}"
    for file_name in _TOKENIZER_CONFIG_FILE_NAMES:
        for key, value in _read_settings(directory / file_name):
            if value and (_match_path_key(key) or key == "init_inputs"):
                yield f"{key}={value!r:.80} in {file_name}"


def _read_settings(path: Path) -> list[tuple[str, Any]]:
    """Return the members of all objects in a JSON file, at any depth. A missing file has none."""
    settings: list[tuple[str, Any]] = []

    def collect_members(members: dict[str, Any]) -> dict[str, Any]:
        settings.extend(members.items())
        return members

    try:
        json.loads(path.read_bytes() if path_exists(path) else b"{}", object_hook=collect_members)
    except ValueError as error:
        raise InputError(f"{path} is not valid JSON: {error}") from error
    return settings
