"""The operator's view of the retained model versions and of the accepted updates."""

import os
import shutil
from collections.abc import AsyncIterator

import msgspec

from bodega.aggregation.accepted_updates import LIST_PAGE_UPDATES
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import ListModelVersions, ListUpdates, ModelVersion
from bodega.transport.router import Router
from bodega.transport.service import INITIAL_MODEL_FILE_NAME
from bodega.transport.tensors import download_model_file

_LEDGER_TIMEOUT_SECONDS = 10.0


class UpdateReport(msgspec.Struct):
    update_number: int
    member: str
    record_count: int
    norm: float
    base_version: int
    share: float | None  # This and the next are None in a `sum` run.
    clip_factor: float | None


async def list_retained_models(router: Router) -> list[ModelVersion]:
    """Return the versions that can be exported, oldest first."""
    return await router.call_leader(ListModelVersions(0, is_retained=True), _LEDGER_TIMEOUT_SECONDS)


async def export_retained_model(
    cluster: ClusterDirectory, router: Router, version: int, descriptor: int
) -> ModelVersion:
    """Write `version` to an empty file."""
    models = {model.version: model for model in await list_retained_models(router)}
    if version not in models:
        earlier_version = max((number for number in models if number < version), default=None)
        raise InputError(
            f"model version {version} is not retained"
            + ("" if earlier_version is None else f"; the newest one before it is {earlier_version}")
        )
    if version == 0:
        with (
            (cluster.path / INITIAL_MODEL_FILE_NAME).open("rb") as source,
            os.fdopen(descriptor, "wb", closefd=False) as target,
        ):
            shutil.copyfileobj(source, target)
        return models[version]
    try:
        await download_model_file(router, models[version], descriptor)
    except NotFoundError as error:
        raise NotFoundError(
            f"model version {version} is gone: its stores were lost, or deleted it to free space ({error})"
        ) from error
    return models[version]


async def iter_update_reports(
    cluster: ClusterDirectory, after_update_number: int, member_name: str | None
) -> AsyncIterator[UpdateReport]:
    names = {member.number: member.name for member in cluster.list_members()}
    if member_name is not None and member_name not in names.values():
        raise InputError(f"the cluster has no member named {member_name!r}")
    async with cluster.connect_as_operator() as router:
        while True:
            request = ListUpdates(after_update_number, LIST_PAGE_UPDATES)
            updates = await router.call_leader(request, _LEDGER_TIMEOUT_SECONDS)
            for update in updates:
                name, weight = names.get(update.member_number, f"#{update.member_number}"), update.weight
                if member_name in (None, name):
                    yield UpdateReport(
                        update.update_number,
                        name,
                        update.record_count,
                        update.norm,
                        update.base_version,
                        weight.share if weight else None,
                        min(weight.clip_factor, weight.buffer_clip_factor) if weight else None,
                    )
            if len(updates) < LIST_PAGE_UPDATES:
                return
            after_update_number += len(updates)
