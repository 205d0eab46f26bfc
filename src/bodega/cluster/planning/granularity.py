"""The choices of `init` that depend on whether a tag stands for a record or for a passage."""

import enum
import logging
from collections.abc import Mapping

from bodega.client.recipe import find_pinned_recipe
from bodega.client.sources.run_identity import PLAIN_TEXT_REASON
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization, TagManifest
from bodega.protocol.versions import CLUSTER_VERSION_6

logger = logging.getLogger(__name__)

# Four times the default of records, so a member can tag 200 million passages twice.
PASSAGE_SETTINGS = {"key_service": {"max_evaluations_per_member": 480_000_000}}


class Granularity(enum.StrEnum):
    RECORD = "record"
    PASSAGE = "passage"


def choose_normalization(
    granularity: Granularity | None, normalization: Normalization | None, previous_tags: TagManifest | None
) -> Normalization:
    """The manifest stores the granularity `passage` as the normalization `passages`."""
    had_passages = previous_tags is not None and previous_tags.has_passages
    if granularity == Granularity.PASSAGE or (granularity is None and had_passages):
        if normalization not in (None, Normalization.PASSAGES):
            raise InputError(
                f"--normalization {normalization} needs --granularity record: the identity of a passage is "
                "fixed, and ignores case and white space"
            )
        return Normalization.PASSAGES
    if had_passages:
        logger.warning("this run matches whole records, so the members' exclusion lists match no excerpt")
    inherited = previous_tags.normalization if previous_tags and not had_passages else Normalization.LINES
    return Normalization(normalization or inherited)


def check_passage_run(model_metadata: Mapping[str, str], cluster_version: int) -> None:
    if cluster_version < CLUSTER_VERSION_6:
        raise InputError(f"granularity passage needs cluster version 6, not {cluster_version}")
    if pinned := find_pinned_recipe(model_metadata):
        recipe = pinned.recipe
        if len(recipe.field_paths) > 1 or recipe.assistant_only_loss:
            raise InputError(f"the recipe trains chats or pairs; {PLAIN_TEXT_REASON}")
