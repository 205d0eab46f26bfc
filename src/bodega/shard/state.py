"""The replicated state of a shard, and every transition of a tag. This module does no I/O.

    unclaimed --GrantTags--> claimed --UpdateAccepted--> done
        ^                       |
        +-----SessionExpired----+

A tag is claimed while an open claim holds it, and done once it is in the `done` index. The leader
decides which tags a GrantTags command contains (claim_table.py), so applying one needs no lookup.
An unclaimed tag is excluded while it is in a member's set of exclusions, and the leader does not grant it.
"""

import bisect
from typing import Protocol

import msgspec
import numpy as np

from bodega.index.registrant_values import LATER_FLAG
from bodega.protocol.errors import BodegaError, InvariantError
from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.ledger_messages import (
    EventBatch,
    ExclusionPolicyChanged,
    SessionExpired,
    SessionOpened,
    UpdateAccepted,
)
from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.shard.exclusions import ShardExclusions


class GrantTags(msgspec.Struct, array_like=True, tag=0):
    session_id: int
    tags: bytes  # Distinct and unclaimed. They get the session's next offsets, in order.


class ApplyEvents(msgspec.Struct, array_like=True, tag=1):
    batch: EventBatch


class AddRegistrant(msgspec.Struct, array_like=True, tag=2):
    member_number: int
    tags: bytes
    first_seen_count: int = 0  # Of `tags`, those that no member had registered.


class AddHolder(msgspec.Struct, array_like=True, tag=3):
    """Replaces AddRegistrant from cluster version 6. It also records a member that is not a tag's first."""

    member_number: int
    first_tags: bytes  # No member had registered them.
    later_tags: bytes
    first_seen_count: int  # The distinct ones of `first_tags`.


class AddExclusions(msgspec.Struct, array_like=True, tag=110):
    """It needs the member's policy from the ledger."""

    member_number: int
    generation: int
    tags: bytes  # Distinct.
    max_tag_count: int  # Of the member on this shard.


class MarkReportedTags(msgspec.Struct, array_like=True, tag=111):
    member_number: int
    generation: int
    unregistered_tags: bytes
    registered_tags: bytes  # Distinct.


Command = GrantTags | ApplyEvents | AddRegistrant | AddHolder | AddExclusions | MarkReportedTags

encode_command = msgspec.msgpack.Encoder().encode
decode_command = msgspec.msgpack.Decoder(Command).decode


class Claim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The tags of one GrantTags command. It is open until all are done or the session expires."""

    claim_id: int  # The log index of the command.
    session_id: int
    first_offset: int  # Of `tags`, from which an accepted prefix may have been dropped.
    tags: bytes
    open_mask: bytes = b""  # One boolean per tag, false once it is done. Empty while no tag is done.

    @property
    def tag_count(self) -> int:
        return len(self.tags) // TAG_BYTES

    def select_open_tags(self) -> bytes:
        if not self.open_mask:
            return self.tags
        return decode_tags(self.tags).compress(np.frombuffer(self.open_mask, np.bool_), axis=0).tobytes()


class Session(msgspec.Struct, array_like=True):
    member_number: int
    granted_count: int = 0
    open_tag_count: int = 0
    claims: list[Claim] = []  # The open ones, in ascending order of offset and of id.

    def select_open_tags(self) -> bytes:
        return b"".join(map(Claim.select_open_tags, self.claims))


class Progress(msgspec.Struct):
    applied_index: int = 0
    ledger_position: int = 0
    done_tag_count: int = 0
    freed_tag_count: int = msgspec.field(default=0, name="released_tag_count")  # Its name in checkpoints.
    registered_tag_count: int = 0  # Distinct ones.
    mark: HistoryMark = START_MARK  # Of the last batch of ledger events.
    # Accepted offsets that were never granted here. Only a restore or `force-recovery` can lose a grant.
    lost_tag_count: int = 0


class EventEffects(msgspec.Struct):
    """What a batch of ledger events changed, for the leader's claim table and watchers."""

    reduced_claims: list[Claim] = []  # What remained open of claims that were accepted in part.
    done_claims: list[Claim] = []  # Claims that ended because their last tag became done.
    expired_sessions: dict[int, Session] = {}


class TagMap(Protocol):
    def add_tags(self, tags: TagArray, value: int) -> None: ...


class ShardState:
    def __init__(
        self,
        done: TagMap,
        registrants: TagMap,
        progress: Progress,
        sessions: dict[int, Session],
        exclusions: ShardExclusions,
    ) -> None:
        self.exclusions = exclusions
        self._done = done
        self._registrants = registrants
        self.progress = progress
        self.sessions = sessions  # The unexpired ones.
        self.claim_owners = {  # Open claim id -> session id.
            claim.claim_id: claim.session_id for session in sessions.values() for claim in session.claims
        }
        self.open_tag_count = sum(session.open_tag_count for session in sessions.values())

    def copy_sessions(self) -> dict[int, Session]:
        """Return a copy that later commands do not change."""
        return {
            session_id: msgspec.structs.replace(session, claims=session.claims.copy())
            for session_id, session in self.sessions.items()
        }

    def apply_command(self, index: int, command: Command) -> EventEffects | BodegaError | None:
        effects: EventEffects | BodegaError | None = None
        if isinstance(command, GrantTags):
            self._grant_tags(index, command)
        elif isinstance(command, AddRegistrant):
            self._registrants.add_tags(decode_tags(command.tags), get_registrant_value(command.member_number))
            self.progress.registered_tag_count += command.first_seen_count
        elif isinstance(command, AddHolder):
            value = get_registrant_value(command.member_number)
            self._registrants.add_tags(decode_tags(command.first_tags), value)
            self._registrants.add_tags(decode_tags(command.later_tags), LATER_FLAG | value)
            self.progress.registered_tag_count += command.first_seen_count
        elif isinstance(command, AddExclusions):
            effects = self.exclusions.exclude_tags(
                command.member_number, command.generation, decode_tags(command.tags), command.max_tag_count
            )
        elif isinstance(command, MarkReportedTags):
            self.exclusions.mark_reported_tags(
                command.member_number,
                command.generation,
                decode_tags(command.unregistered_tags),
                decode_tags(command.registered_tags),
            )
        else:
            effects = self._apply_events(command.batch)
        self.progress.applied_index = index
        return effects

    def _get_session(self, session_id: int) -> Session:
        session = self.sessions.get(session_id)
        if session is None:
            raise InvariantError(f"{session_id=} is not open at {self.progress}")
        return session

    def _grant_tags(self, index: int, command: GrantTags) -> None:
        session = self._get_session(command.session_id)
        tag_count = len(command.tags) // TAG_BYTES
        session.claims.append(Claim(index, command.session_id, session.granted_count, command.tags))
        session.granted_count += tag_count
        session.open_tag_count += tag_count
        self.open_tag_count += tag_count
        self.claim_owners[index] = command.session_id

    def _apply_events(self, batch: EventBatch) -> EventEffects:
        if batch.ledger_position <= self.progress.ledger_position:
            raise InvariantError(f"{batch.ledger_position=} does not advance {self.progress}")
        effects = EventEffects()
        for event in batch.events:
            if isinstance(event, UpdateAccepted):
                self._accept_update(event, effects)
            elif isinstance(event, SessionOpened):
                self.sessions[event.session_id] = Session(event.member_number)
            elif isinstance(event, ExclusionPolicyChanged):
                self.exclusions.set_policy(event.policy)
            else:
                self._expire_session(event, effects)
        self.progress.ledger_position, self.progress.mark = batch.ledger_position, batch.mark
        return effects

    def _expire_session(self, event: SessionExpired, effects: EventEffects) -> None:
        session = effects.expired_sessions[event.session_id] = self._get_session(event.session_id)
        del self.sessions[event.session_id]
        for claim in session.claims:
            del self.claim_owners[claim.claim_id]
        self.open_tag_count -= session.open_tag_count
        self.progress.freed_tag_count += session.open_tag_count

    def _accept_update(self, event: UpdateAccepted, effects: EventEffects) -> None:
        session = self._get_session(event.session_id)
        # An offset is inside a range if and only if an odd number of bounds are at or below it.
        bounds = np.frombuffer(event.ranges, "<u4").tolist()
        if bounds[-1] > session.granted_count:  # A member's old receipt must not stop the shard.
            lost_bounds = [max(bound, session.granted_count) for bound in bounds]
            self.progress.lost_tag_count += sum(lost_bounds[1::2]) - sum(lost_bounds[::2])
            bounds = [min(bound, session.granted_count) for bound in bounds]
        start = max(0, bisect.bisect_right(session.claims, bounds[0], key=_get_first_offset) - 1)
        stop = bisect.bisect_left(session.claims, bounds[-1], key=_get_first_offset)
        accepted_parts: list[bytes] = []
        open_claims: list[Claim] = []
        for claim in session.claims[start:stop]:
            accepted_tags, remainder = _split_claim(claim, bounds)
            accepted_parts.append(accepted_tags)
            if remainder is not None:
                open_claims.append(remainder)
                if accepted_tags:
                    effects.reduced_claims.append(remainder)
            else:
                del self.claim_owners[claim.claim_id]
                effects.done_claims.append(claim)
        session.claims[start:stop] = open_claims
        tags = decode_tags(b"".join(accepted_parts))
        expected_count = sum(bounds[1::2]) - sum(bounds[::2])
        if len(tags) != expected_count:
            raise InvariantError(
                f"update {event.update_number} names {expected_count} offsets of session "
                f"{event.session_id}, but only {len(tags)} of them are open"
            )
        self._done.add_tags(tags, event.update_number)
        session.open_tag_count -= len(tags)
        self.open_tag_count -= len(tags)
        self.progress.done_tag_count += len(tags)


def _get_first_offset(claim: Claim) -> int:
    return claim.first_offset


def _split_claim(claim: Claim, bounds: list[int]) -> tuple[bytes, Claim | None]:
    """Return the open tags of `claim` inside the ranges, and what remains open of it, if anything."""
    stop_offset = claim.first_offset + claim.tag_count
    start = bisect.bisect_right(bounds, claim.first_offset)
    stop = bisect.bisect_left(bounds, stop_offset, start)
    if start == stop:  # No bound divides the claim.
        if start % 2 == 0:
            return b"", claim
        if not claim.open_mask:
            return claim.tags, None
    if stop - start == 1 and start % 2 == 1 and not claim.open_mask:  # A prefix: the usual end of an update.
        byte_count = (bounds[start] - claim.first_offset) * TAG_BYTES
        return claim.tags[:byte_count], Claim(
            claim.claim_id, claim.session_id, bounds[start], claim.tags[byte_count:]
        )
    segment_lengths = np.diff([claim.first_offset, *bounds[start:stop], stop_offset])
    is_accepted = np.repeat(np.arange(start, stop + 1) % 2 == 1, segment_lengths)
    was_open = np.frombuffer(claim.open_mask, np.bool_) if claim.open_mask else np.True_
    is_open = was_open & ~is_accepted
    accepted_tags = decode_tags(claim.tags).compress(was_open & is_accepted, axis=0).tobytes()
    return accepted_tags, msgspec.structs.replace(
        claim, open_mask=is_open.tobytes()
    ) if is_open.any() else None
