"""Which entries of a directory are its data, by the conventions of the program that wrote it."""

import functools
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from bodega.client.sources.dataset_cards import read_dataset_card
from bodega.protocol.errors import InputError
from bodega.runtime.paths import match_paths

# Hidden, lock and marker files, and the uncommitted output of Hadoop, Spark and Hive.
_IGNORED_NAME = re.compile(
    r"\.|~\$|__MACOSX|_SUCCESS\b|_temporary$|_tmp\.|_(common_)?metadata$|_(started|committed)_\w+$"
    r"|.*(\.lock|\.inprogress|\._COPYING_|\.crc)$"
)
_JOB_OUTPUT_NAME = re.compile(r"_SUCCESS$|_temporary$|_started_\d|part-(\w-)?(\d{5}|\d.*\.parquet$)")
# The files in such a table include deleted and uncommitted rows. Only its log tells which are current.
_TABLE_LOGS = {
    "_delta_log": "a Delta Lake table",
    ".hoodie": "a Hudi table",
    "_spark_metadata": "the output of a Spark stream",
}
_DATASET_METADATA_NAMES = ("dataset_info.json", "dataset_infos.json")
_TEMPORARY_FILE_NAME = re.compile(r"tmp[a-z0-9_]{8}")  # From the tempfile module.
# Hugging Face `datasets` takes a repository's splits from its README's front matter, or else from names.
_SPLIT_IN_SHARD_NAME = re.compile(r"/data/(\w+)-\d{5}-of-\d{5}[^/]*$")
_SNAPSHOTS_DIRECTORY = re.compile(r".*/datasets--[^/]+/snapshots")
_REVISION_IN_PATH = re.compile(r"/([0-9a-f]{40})(?=/)")
_SPLIT_WORDS = "training|train|validation|valid|val|dev|testing|test|evaluation|eval"
_SPLIT_IN_PATH = re.compile(rf"(?<![^-._/\d])({_SPLIT_WORDS})(?=[-._/\d])")
_SPLIT_IN_NAME = re.compile(rf"(?i:{_SPLIT_WORDS})(?=[^a-z]|set|data)")
_NAME_END = re.compile(r"[./]")
_NON_LETTERS = re.compile(r"[-_ \d]")
# A name of one word, or that of a file other than .txt. Elsewhere a capitalized word is part of a title.
_CASELESS_NAME = re.compile(r"/[A-Za-z]+\d*(?=[./])|/(?![^/]*\.txt)[^/]*$")
_TITLE_PREFIX = re.compile(r"(The|An?) ")  # Before a capitalized word that ends the name of a .txt file.
_GLOB_REMEDY = "name the files to train, or pass one glob for each split to train"


class _DataFile(msgspec.Struct):
    filename: str


class _DatasetMetadata(msgspec.Struct):
    """The fields that matter in the metadata files of Hugging Face `datasets`."""

    data_files: list[_DataFile] | None = msgspec.field(default=None, name="_data_files")
    splits: list[str] | dict[str, object] | None = None
    dataset_name: str | None = None


def check_split_names(directory: str, root: str, full_paths: Sequence[str]) -> None:
    """Refuse a directory that has both training and held-out files below `root`."""
    relative_paths = [path[len(root) :] for path in full_paths]
    paths = [_CASELESS_NAME.sub(lambda match: match[0].lower(), path) for path in relative_paths]
    if any(split.startswith("train") for split in _find_splits(_SPLIT_IN_PATH, relative_paths)):
        paths = list(map(str.lower, paths))  # Beside a conventional training split, no word is a title.
    # Directories are also checked alone, since a word in a file's name would hide theirs.
    directories = {os.path.dirname(path) + os.sep for path in paths}
    for splits in (
        _find_splits(_SPLIT_IN_PATH, paths),
        _find_splits(_SPLIT_IN_PATH, directories),
        _find_splits(_SPLIT_IN_SHARD_NAME, full_paths),
        *_group_shard_splits(_resolve_directories(full_paths)),
        *_group_sibling_splits(relative_paths),
    ):
        if len({split.startswith("train") for split in splits}) > 1:
            _check_single_split(directory, splits, _GLOB_REMEDY)


def _group_shard_splits(paths: Iterable[str]) -> Iterable[list[str]]:
    """Group the splits in the names of shards by repository."""
    groups: defaultdict[str, set[str]] = defaultdict(set)
    for match in filter(None, map(_SPLIT_IN_SHARD_NAME.search, paths)):
        groups[match.string[: match.start()]].add(match[1])
    return map(sorted, groups.values())


def _group_sibling_splits(paths: Iterable[str]) -> Iterable[list[str]]:
    """Group the split words of names that are otherwise equal, such as `Train data` and `Test data`."""
    groups: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
    for path in paths:
        for match in _SPLIT_IN_NAME.finditer(path):
            directory, prefix = os.path.split(path[: match.start()])
            if _TITLE_PREFIX.fullmatch(prefix) and path.startswith(f"{match[0].title()}.txt", match.start()):
                continue
            suffix = _NAME_END.split(path[match.end() :])[0]
            groups[directory, _NON_LETTERS.sub("", prefix + suffix).lower()].add(match[0].lower())
    return map(sorted, groups.values())


def check_table_ancestors(directories: Iterable[str]) -> None:
    """Refuse a partition or the data directory of a table that has a log."""
    paths = {Path(directory).resolve() for directory in directories}
    for child in sorted(paths.union(*(path.parents for path in paths))):
        # Only Hudi's partitions may have any name.
        if "=" in child.name or child.name == "data" or os.path.exists(child.parent / ".hoodie"):
            names = [name for name in (*_TABLE_LOGS, "metadata") if os.path.exists(child.parent / name)]
            _check_table_log(str(child.parent), names)


def _check_table_log(directory: str, names: Sequence[str]) -> None:
    for name, description in _TABLE_LOGS.items():
        if name in names:
            raise _create_table_error(directory, description)
    if "metadata" in names and any(match_paths(Path(directory, "metadata"), "*.metadata.json")):
        raise _create_table_error(directory, "an Iceberg table")


def check_cached_revisions(paths: Sequence[str]) -> None:
    """The Hub's cache keeps every downloaded revision, with the records that a later one has removed.

    A link to one revision, or into one, selects it deliberately, like a separate source.
    """
    resolve_directory = functools.cache(os.path.realpath)
    revisions = defaultdict(set)
    for path in paths:
        for match in _REVISION_IN_PATH.finditer(path):
            parent = path[: match.start()]
            for directory in filter(_SNAPSHOTS_DIRECTORY.fullmatch, (parent, resolve_directory(parent))):
                revisions[directory].add(match[1])
    for directory, names in revisions.items():
        if len(names) > 1:
            raise InputError(
                f"{directory} holds {len(names)} revisions; pass the directory of one, or the parts to train "
                "as separate sources"
            )


def _group_by_ancestor(root: str, paths: Iterable[str]) -> dict[str, list[str]]:
    """Return the `paths` below each directory within `root`."""
    paths_by_directory = defaultdict(list)
    for path in paths:
        directory = path
        while len(directory) > len(root):
            directory = os.path.dirname(directory)
            paths_by_directory[directory].append(path)
    return paths_by_directory


def select_declared_paths(pattern: str, root: str, paths: list[str], warnings: list[str]) -> list[str]:
    """Leave out the files that a README within `root` does not declare, and refuse several of its splits."""
    undeclared_paths: set[str] = set()
    for directory, contained_paths in _group_by_ancestor(root, paths).items():
        if not (card := read_dataset_card(directory)).patterns:
            continue
        splits = {path: card.find_splits(os.path.relpath(path, directory)) for path in contained_paths}
        if ignored_paths := [path for path in contained_paths if not splits[path]]:
            undeclared_paths.update(ignored_paths)
            warnings.append(
                f"ignoring {len(ignored_paths)} files in {directory} that README.md does not declare, such "
                f"as {os.path.relpath(ignored_paths[0], directory)}; name a file to read it"
            )
        _check_common_split(pattern, splits.values())
    return [path for path in paths if path not in undeclared_paths]


def _resolve_directories(paths: Iterable[str]) -> list[str]:
    """Any directory may be a link into a repository. Files are not resolved: the Hub's are links to blobs."""
    resolve_directory = functools.cache(os.path.realpath)
    return [os.path.join(resolve_directory(directory), name) for directory, name in map(os.path.split, paths)]


def check_enclosing_repositories(pattern: str, root: str, paths: Sequence[str]) -> None:
    """Refuse files that a README above `root`, or above a link's target, assigns to several splits."""
    linked_paths = set(_resolve_directories(paths)).difference(paths)
    for directory, contained_paths in (
        *((str(parent), paths) for parent in Path(root).parents),
        *_group_by_ancestor(os.sep, linked_paths).items(),
    ):
        if len(contained_paths) < 2:
            continue
        try:
            card = read_dataset_card(directory)
        except (OSError, InputError):  # The directory is no part of the source, and may be another user's.
            continue
        if card.patterns:
            _check_common_split(
                pattern, (card.find_splits(os.path.relpath(path, directory)) for path in contained_paths)
            )


def _check_common_split(pattern: str, file_splits: Iterable[set[str | None]]) -> None:
    named_splits = [names for names in file_splits if names - {None}]
    if named_splits and not set.intersection(*named_splits):
        _check_single_split(pattern, sorted(filter(None, set.union(*named_splits))), _GLOB_REMEDY)


def check_declared_splits(pattern: str, root: str, paths: Iterable[str]) -> None:
    """Refuse a glob whose matches are named after several splits that a directory within `root` declares."""
    for directory, contained_paths in _group_by_ancestor(root, paths).items():
        splits = list(read_dataset_card(directory).splits)
        for name in ("dataset_dict.json", "dataset_info.json"):
            if os.path.isfile(os.path.join(directory, name)):
                splits += _read_metadata(directory, name, is_required=False).splits or []
        if len(splits) > 1:
            alternatives = "|".join(map(re.escape, sorted(splits, key=len, reverse=True)))
            split_in_path = re.compile(rf"(?<=[-._/])({alternatives})(?=[-._/])")
            relative_paths = (path[len(directory) :] for path in contained_paths)
            _check_single_split(pattern, _find_splits(split_in_path, relative_paths), _GLOB_REMEDY)


def _find_splits(split_in_path: re.Pattern[str], relative_paths: Iterable[str]) -> list[str]:
    return sorted({words[-1] for path in relative_paths if (words := split_in_path.findall(path))})


def select_data_names(
    directory: str, names: Sequence[str], warnings: list[str], *, is_whole: bool
) -> list[str]:
    """Return the `names` that are data. `is_whole` is False if a glob selects among them."""
    _check_table_log(directory, names)
    # The root of a volume has this directory, which only root may read. A readable one may be the member's.
    if "lost+found" in names and not os.access(os.path.join(directory, "lost+found"), os.R_OK):
        names = [name for name in names if name != "lost+found"]

    if "bagit.txt" in names and "data" in names:  # RFC 8493. The other files describe the bag.
        return ["data"]
    if is_whole and "README.md" in names:
        _check_single_split(directory, sorted(read_dataset_card(directory).splits), _GLOB_REMEDY)

    has_arrow_file = any(name.endswith(".arrow") for name in names)
    # `DatasetDict.save_to_disk`.
    if "dataset_dict.json" in names and (
        splits := list(_read_metadata(directory, "dataset_dict.json").splits or [])
    ):
        if is_whole:
            _check_single_split(directory, splits, "pass the directory of one split")
        _warn_of_unlisted_names(directory, "dataset_dict.json", splits, names, warnings)
        return _check_listed_names(directory, "dataset_dict.json", splits, names) if is_whole else splits
    if "state.json" in names and (has_arrow_file or "dataset_info.json" in names):
        state = _read_metadata(directory, "state.json", is_required="dataset_info.json" in names)
        if state.data_files is not None:  # `Dataset.save_to_disk`. Other programs use the file name too.
            listed_names = [file.filename for file in state.data_files]
            _warn_of_unlisted_names(directory, "state.json", listed_names, names, warnings)
            return _check_listed_names(directory, "state.json", listed_names, names)
    if "dataset_info.json" in names and has_arrow_file:  # The cache of `load_dataset`.
        metadata = _read_metadata(directory, "dataset_info.json")
        if is_whole:
            _check_single_split(directory, list(metadata.splits or []), "pass the files of one split")
        names = [name for name in names if not _is_transform_output(directory, name, metadata)]
    if has_arrow_file or "dataset_infos.json" in names:
        names = [name for name in names if name not in _DATASET_METADATA_NAMES]

    if any(map(_JOB_OUTPUT_NAME.match, names)):  # Its readers skip these, except for partition directories.
        uncommitted_ids = [
            f"-tid-{name.removeprefix('_started_')}-"
            for name in names
            if name.startswith("_started_") and name.replace("started", "committed", 1) not in names
        ]
        skipped_names = {name for name in names if name.startswith("_") and "=" not in name}
        if unknown_names := sorted(name for name in skipped_names if not _IGNORED_NAME.match(name)):
            warnings.append(
                f"ignoring {len(unknown_names)} names that start with _ in {directory}, such as "
                f"{unknown_names[0]}, as Spark and Hadoop do in their output; name a file to read it"
            )
        names = [name for name in names if name not in skipped_names]
        names = [name for name in names if not any(job_id in name for job_id in uncommitted_ids)]
    return [name for name in names if not _IGNORED_NAME.match(name)]


def _is_transform_output(directory: str, name: str, metadata: _DatasetMetadata) -> bool:
    """`Dataset.map` writes a temporary file and renames it. A dataset's own name may start like either."""
    if _TEMPORARY_FILE_NAME.fullmatch(name):
        return not os.path.isdir(os.path.join(directory, name))
    split_prefixes = tuple(f"{metadata.dataset_name}-{split}" for split in metadata.splits or [])
    return name.startswith("cache-") and name.endswith(".arrow") and not name.startswith(split_prefixes)


def _warn_of_unlisted_names(
    directory: str, metadata_name: str, listed_names: list[str], names: Sequence[str], warnings: list[str]
) -> None:
    known_names = {metadata_name, *listed_names, *_DATASET_METADATA_NAMES}
    unlisted_names = sorted(
        name
        for name in names
        if not (name in known_names or name.startswith("cache-") or _IGNORED_NAME.match(name))
    )
    if unlisted_names:
        warnings.append(
            f"ignoring {len(unlisted_names)} names in {directory} that {metadata_name} does not list, "
            f"such as {unlisted_names[0]}; name a file to read it"
        )


def _create_table_error(directory: str, description: str) -> InputError:
    return InputError(
        f"{directory} is {description}, whose files may include deleted or uncommitted rows; "
        "export its current rows, or name each file"
    )


def _read_metadata(directory: str, name: str, *, is_required: bool = True) -> _DatasetMetadata:
    """Unless `is_required`, the file may be another program's, and then declares nothing."""
    path = Path(directory, name)
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=_DatasetMetadata)
    except (msgspec.DecodeError, UnicodeError) as error:
        if not is_required:
            return _DatasetMetadata()
        raise InputError(f"{path} is not the metadata of a saved dataset ({error}); name each file") from None


def _check_single_split(directory: str, splits: list[str], remedy: str) -> None:
    if len(splits) > 1:
        raise InputError(f"{directory} holds the splits {', '.join(splits)}; {remedy}")


def _check_listed_names(
    directory: str, metadata_name: str, listed_names: list[str], names: Sequence[str]
) -> list[str]:
    if missing_names := sorted(set(listed_names).difference(names)):
        raise InputError(
            f"{os.path.join(directory, metadata_name)} lists {missing_names[0]}, which is missing; "
            "copy the whole dataset again"
        )
    return listed_names
