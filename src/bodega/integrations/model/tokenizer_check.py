"""Pins the tokenizer of a run that has a recipe. The padding token is left out, since it is never trained."""

import json
from collections.abc import Mapping
from typing import Any

import xxhash

from bodega.client.recipe import find_pinned_recipe
from bodega.protocol.errors import InputError

# Its tokens cover normalization, splitting and added special tokens, whose stored form varies with versions.
_PROBE_TEXT = (
    "  The caf\u00e9's cafe\u0301, \ufb01ve 1234567 \u65e5\u672c\u8a9e \U0001f600\n\n"
    "\tdef f(x):\r\n    return x "
)


def hash_tokenizer(tokenizer: Any) -> dict[str, str]:
    backend = getattr(tokenizer, "backend_tokenizer", None)
    parts = {
        "vocabulary": tokenizer.get_vocab(),
        "merges": backend and json.loads(backend.to_str())["model"].get("merges"),
        "encoding of a sample text": tokenizer(_PROBE_TEXT, verbose=False)["input_ids"],
        "bos_token or eos_token": [tokenizer.bos_token, tokenizer.eos_token],
        "chat template": tokenizer.chat_template,
    }
    return {
        name: xxhash.xxh3_64_hexdigest(json.dumps(value, sort_keys=True).encode())
        for name, value in parts.items()
    }


def check_tokenizer(tokenizer: Any, model_metadata: Mapping[str, str]) -> None:
    """A run without a recipe accepts any tokenizer."""
    if (pinned := find_pinned_recipe(model_metadata)) is None:
        return
    hashes = hash_tokenizer(tokenizer)
    if names := [name for name, digest in pinned.tokenizer_hashes.items() if hashes.get(name) != digest]:
        raise InputError(f"the tokenizer differs from that of the run's recipe in its {', '.join(names)}")
