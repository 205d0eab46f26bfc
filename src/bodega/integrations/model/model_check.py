"""Compares a framework's model with the cluster's."""

from collections.abc import Collection

from bodega.protocol.errors import InputError

_MAX_LISTED_NAMES = 5


def check_tensor_names(description: str, names: Collection[str], cluster_names: Collection[str]) -> None:
    missing_names = sorted(set(cluster_names) - set(names))[:_MAX_LISTED_NAMES]
    unexpected_names = sorted(set(names) - set(cluster_names))[:_MAX_LISTED_NAMES]
    if missing_names or unexpected_names:
        raise InputError(
            f"{description} differ from the model given to `bodega init --model`: "
            f"missing {missing_names}, unexpected {unexpected_names}"
        )
