"""Serves the accepted updates and the model's versions to aggregators, stores and members."""

import collections
from typing import Any

import msgspec

from bodega.ledger import commands
from bodega.ledger.leader.aggregation_backlog import AggregationBacklog
from bodega.ledger.leader.aggregator_lease import AggregatorLease
from bodega.ledger.leader.downloads import ModelDownloads
from bodega.ledger.leader.term import LeaderTerm, raise_if_error
from bodega.ledger.version_schedule import VersionSchedule
from bodega.protocol import ledger_messages as messages
from bodega.protocol.errors import (
    InputError,
    OutcomeUnknownError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.run.manifest import Aggregation

_MAX_LISTED_ROWS = 16_384  # Updates, or slices of model versions, so that a reply fits a frame.


class ModelServer:
    def __init__(self, term: LeaderTerm, schedule: VersionSchedule) -> None:
        self._term = term
        self._live = term.live
        self._schedule = schedule
        self._downloads = ModelDownloads()
        self._backlog = AggregationBacklog(term.live, term.database)
        self._aggregator_lease = AggregatorLease(lambda: term.live.get_topology(term.context.config.topology))
        self._awaited_update_numbers: collections.Counter[int] = collections.Counter()  # By GetModelVersion.

    def notify_accepted(self) -> None:
        if self._live.update_count in self._awaited_update_numbers:
            self._schedule.request_version(self._live.update_count)
        self._term.update_signal.notify_waiters()

    def notify_published(self) -> None:
        self._backlog.record_progress()
        self._aggregator_lease.record_publication()
        self._term.model_signal.notify_waiters()

    async def list_updates(self, peer: Peer, request: messages.ListUpdates) -> list[messages.AcceptedUpdate]:
        await self._term.check_marks([request.mark])
        first_number = request.after_update_number + 1
        await self._term.wait_until(
            self._term.update_signal,
            lambda: (
                self._live.update_count >= first_number
                or (request.ends_on_demand and self._schedule.is_requested)
            ),
            request.wait_seconds,
        )
        if not request.wait_seconds:
            await self._term.leadership.confirm_leadership()
        numbers = range(first_number, self._live.update_count + 1)
        updates = self._term.database.read_updates(numbers[: min(request.max_count, _MAX_LISTED_ROWS)])
        for number in self._live.lost_update_numbers:
            if 0 <= (index := number - first_number) < len(updates):
                updates[index] = msgspec.structs.replace(updates[index], is_lost=True)
        return updates

    async def count_updates(self, peer: Peer, request: messages.CountAcceptedUpdates) -> int:
        await self._term.leadership.confirm_leadership()
        return self._live.update_count

    async def discard_update(self, peer: Peer, request: messages.DiscardUpdate) -> None:
        await self._term.commit_command(commands.DiscardCommand(request.update_number))

    async def forget_model_version(self, peer: Peer, request: messages.ForgetModelVersion) -> None:
        await self._term.leadership.confirm_leadership()
        live, version = self._live, request.version
        newest = live.model
        segment = newest.find_segment(version) if newest and version < newest.version else None
        if newest and segment and not request.includes_log:
            raise InputError(
                f"model version {version} is in the log, whose versions {newest.log[0].versions[0]} to "
                f"{segment.versions[-1]} are computed from each other; nothing was changed. With "
                "--include-log, the logged ones among them are deleted too, and so are their updates"
            )
        await self._term.commit_command(commands.ForgetVersionCommand(version))

        def list_checkpoints() -> list[messages.ModelVersion]:
            """Return the checkpoints of the log's segments up to `version`, which may be in none."""
            log = live.model.log if live.model else ()
            return [part.checkpoint for part in log if part.checkpoint.version <= version]

        if request.includes_log and (checkpoints := list_checkpoints()):
            self._schedule.truncate_log(checkpoints[-1].last_update_number + 1)
            self._term.update_signal.notify_waiters()
            await self._term.wait_until(
                self._term.model_signal, lambda: not list_checkpoints(), request.wait_seconds
            )
            if list_checkpoints():
                raise OutcomeUnknownError(
                    f"the log up to model version {version} stays until the next checkpoint"
                )

    async def get_model_version(
        self, peer: Peer, request: messages.GetModelVersion
    ) -> messages.ModelVersion | None:
        live, min_number = self._live, request.min_update_number
        if request.starts_task and self._term.context.config.manifest.aggregation == Aggregation.MEAN:
            min_number = max(min_number, self._backlog.find_required_update_number(peer.member_number))

        def get_model() -> messages.ModelVersion | None:
            return live.model.checkpoint if live.model and request.is_checkpoint else live.model

        def is_published() -> bool:
            return (model := get_model()) is not None and model.last_update_number >= min_number

        if request.wait_seconds and not is_published():
            self._awaited_update_numbers[min_number] += 1
            if min_number <= live.update_count:  # Otherwise that update's acceptance requests the version.
                self._request_version(min_number)
            if request.is_checkpoint:
                self.request_checkpoint(min(min_number, live.update_count))
            try:
                await self._term.wait_until(self._term.model_signal, is_published, request.wait_seconds)
            finally:
                self._awaited_update_numbers[min_number] -= 1
                if not self._awaited_update_numbers[min_number]:
                    del self._awaited_update_numbers[min_number]
        await self._term.leadership.confirm_leadership()
        return get_model() if is_published() or not request.starts_task else None

    async def get_aggregation_state(
        self, peer: Peer, request: messages.GetAggregationState
    ) -> messages.AggregationState:
        live = self._live

        def has_work() -> bool:
            if live.model and request.waits_until_due:
                return self._schedule.is_due
            is_behind = live.model is None or live.model.last_update_number < live.update_count
            return is_behind or self._schedule.is_checkpoint_due

        await self._term.wait_until(self._term.update_signal, has_work, request.wait_seconds)
        await self._term.leadership.confirm_leadership()
        store_space = self._term.submissions.store_space
        return messages.AggregationState(
            live.model,
            live.update_count,
            live.get_mark(),
            self._backlog.compute_idle_seconds(),
            () if peer.role == Role.NODE else live.lost_update_numbers,
            self._schedule.is_due,
            self._schedule.is_checkpoint_due,
            live.update_count if store_space.is_log_full else self._schedule.min_log_start_number,
            self._schedule.due_update_count,
            store_space.is_low,
            store_space.lacks_checkpoint_space,
        )

    async def acquire_aggregator_lease(
        self, peer: Peer, request: messages.AcquireAggregatorLease
    ) -> messages.AggregatorLeaseState:
        holder = await self._aggregator_lease.acquire(request)
        if (holder == request.name) != request.is_incumbent:  # A deposed leader must change no role.
            await self._term.leadership.confirm_leadership()
        return messages.AggregatorLeaseState(holder, self._live.model.version if self._live.model else -1)

    async def report_aggregation_progress(
        self, peer: Peer, request: messages.ReportAggregationProgress
    ) -> None:
        self._backlog.record_progress()

    async def list_model_versions(
        self, peer: Peer, request: messages.ListModelVersions
    ) -> list[messages.ModelVersion]:
        await self._term.leadership.confirm_leadership()
        if request.is_retained and self._live.model is not None:
            newest = self._live.model  # Unlike its row in the history, it names its anchor.
            retained_versions = {newest.version, *dict(self._live.retained_models)}
            retained_versions.update(*(segment.versions for segment in newest.log))
            models = self._read_models(sorted(retained_versions), request.first_version)
            return models and [*models[:-1], newest]
        versions = range(
            request.first_version, 0 if self._live.model is None else self._live.model.version + 1
        )
        slice_count = len(self._live.model.weight_locations) if self._live.model else 1
        return self._term.database.read_models(
            versions[: min(request.max_count, _MAX_LISTED_ROWS // slice_count)]
        )

    async def publish_model_version(self, peer: Peer, request: messages.PublishModelVersion) -> Any:
        await self._term.check_marks([request.mark])
        return raise_if_error(await self._term.submissions.publish_model(request))

    async def get_blob_retention(
        self, peer: Peer, request: messages.GetBlobRetention
    ) -> messages.BlobRetention:
        self._term.check_topology_version(request.topology_version)
        await self._term.check_marks([request.mark])
        store_space = self._term.submissions.store_space
        store_space.record_report(request)
        if request.has_refused_update and store_space.is_refusal_blocking(request):
            if request.is_log_full and self._live.model:
                self._schedule.truncate_log(self._live.model.last_update_number)
            self._request_version(self._live.update_count)
        if request.min_checkpoint_number:
            self._schedule.truncate_log(request.min_log_start_number)
            self.request_checkpoint(request.min_checkpoint_number)
        challenge = self._term.submissions.incarnations.record_report(
            request.store, request.incarnation, request.challenge
        )
        await self._term.leadership.confirm_leadership()
        retained_versions = [version for version, _ in self._live.retained_models]
        model = self._live.model
        return messages.BlobRetention(
            model if model and model.version != request.model_version else None,
            self._live.update_count,
            self._term.state.filter_expired(request.session_ids),
            self._term.state.list_owners(request.after_session_id),
            self._downloads.exchange_versions(request.downloaded_versions),
            retained_versions,
            self._read_models(retained_versions, request.after_version + 1),
            self._live.get_mark(),
            challenge,
            self._live.optional_buffer_names,
            store_space.pop_abandoned_attempt(request.store),
            store_space.lifts_version_limit,
        )

    def request_checkpoint(self, update_number: int) -> None:
        self._schedule.request_checkpoint(update_number)
        self._term.update_signal.notify_waiters()

    def _request_version(self, update_number: int) -> None:
        self._schedule.request_version(update_number)
        self._term.update_signal.notify_waiters()

    def _read_models(self, versions: list[int], first_version: int) -> list[messages.ModelVersion]:
        return [
            self._term.database.read_models(range(version, version + 1))[0]
            for version in versions
            if version >= first_version
        ]
