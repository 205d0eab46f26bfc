"""The splits and data files that a dataset repository declares in its README's YAML front matter."""

import fnmatch
import glob
import posixpath
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bodega.protocol.errors import InputError
from bodega.runtime.paths import is_regular_file, match_paths

_FRONT_MATTER = re.compile(r"\s*---[ \t]*\n(.*?)\n---", re.DOTALL)
_DECLARATION_KEY = re.compile(r"\b(configs|data_files|dataset_info)[\"']?\s*:")
_NULL_TAG, _NULL_SCALAR = "tag:yaml.org,2002:null", re.compile(r"(~|null|Null|NULL)\Z")


@dataclass
class DatasetCard:
    splits: set[str] = field(default_factory=set)
    # Globs by split. The key is None where the README leaves the split to the files' names.
    patterns: dict[str | None, list[str]] = field(default_factory=dict)

    def find_splits(self, relative_path: str) -> set[str | None]:
        names = relative_path.split("/")
        return {
            split
            for split, patterns in self.patterns.items()
            if any(_match_components(pattern.split("/"), names) for pattern in patterns)
        }


def read_dataset_card(directory: str) -> DatasetCard:
    """Values of other types than those of Hugging Face `datasets` declare nothing."""
    document, card = _read_front_matter(Path(directory, "README.md")), DatasetCard()
    for info in _list_values(document.get("dataset_info"), dict):
        for split in _list_values(info.get("splits"), dict):
            card.splits.update(_list_values(split.get("name"), str))
    for config in _list_values(document.get("configs"), dict):
        data_directory = "".join(_list_values(config.get("data_dir"), str))
        for name, pattern in _list_data_files(config.get("data_files")) or [(None, "**")]:
            pattern = posixpath.normpath(posixpath.join(data_directory, pattern))
            card.patterns.setdefault(name, []).append(pattern if glob.has_magic(pattern) else f"{pattern}/**")
    if not card.patterns:  # `push_to_hub` used to declare only the splits, and to name its shards like this.
        patterns = {name: f"data/{name}-*-of-*" for name in card.splits}
        if any(match_paths(Path(directory), pattern) for pattern in patterns.values()):
            card.patterns = {name: [pattern] for name, pattern in patterns.items()}
    card.splits.update(filter(None, card.patterns))
    card.splits.update(name for name, _ in _list_data_files(document.get("data_files")) if name)
    return card


def _read_front_matter(path: Path) -> dict[str, Any]:
    match = is_regular_file(path) and _FRONT_MATTER.match(path.read_text("utf-8-sig", "replace"))
    if not match or not _DECLARATION_KEY.search(match[1]):
        return {}
    import yaml  # Few sources need it, and importing it costs start-up time.

    class CardLoader(yaml.BaseLoader):
        """Builds only strings, None, lists and dicts, so that a name such as 2020 or `no` stays a string."""

    CardLoader.add_implicit_resolver(_NULL_TAG, _NULL_SCALAR, None)
    CardLoader.add_constructor(_NULL_TAG, lambda *_: None)
    try:
        document = yaml.load(match[1], CardLoader)
    except (yaml.YAMLError, RecursionError) as error:
        raise InputError(
            f"{path} has invalid YAML front matter, so its data files and splits are unknown ({error}); "
            "correct it, or name the files to train"
        ) from None
    return document if isinstance(document, dict) else {}


def _list_values(value: Any, value_type: type) -> list[Any]:
    """Most keys take one value or a list of them."""
    return [item for item in (value if isinstance(value, list) else [value]) if isinstance(item, value_type)]


def _list_data_files(value: Any) -> list[tuple[str | None, str]]:
    """Return each pattern with its split."""
    pairs: list[tuple[str | None, str]] = [(None, pattern) for pattern in _list_values(value, str) if pattern]
    for entry in _list_values(value, dict):
        paths_by_split = {str(entry["split"]): entry.get("path", "**")} if "split" in entry else entry
        pairs += [(name, path) for name, paths in paths_by_split.items() for path in _list_values(paths, str)]
    return pairs


def _match_components(patterns: Sequence[str], names: Sequence[str]) -> bool:
    """`**` matches any number of components, and `**.csv` is `**/*.csv`."""
    if not patterns:
        return not names
    if patterns[0].startswith("**"):
        rest = patterns[1:] if patterns[0] == "**" else ["*" + patterns[0].lstrip("*"), *patterns[1:]]
        return any(_match_components(rest, names[index:]) for index in range(len(names) + 1))
    return (
        bool(names)
        and fnmatch.fnmatchcase(names[0], patterns[0])
        and _match_components(patterns[1:], names[1:])
    )
