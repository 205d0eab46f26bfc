"""Answers the requests about exclusions on the leader of a shard.

An exclusion blocks grants once it is applied. The states in its answer are read afterwards, from the claim
table, which also has the grants that were proposed in between. So a tag that is answered EXCLUDED is in no
claim, and every later leader applies the exclusion before it grants a tag.
"""

import asyncio
from typing import Any

import numpy as np

from bodega.protocol import limits
from bodega.protocol.errors import AccessDeniedError, QuotaExceededError, RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.records.exclusion_messages import (
    CountExclusions,
    ExcludeTags,
    ExclusionCount,
    ExclusionStates,
    ExclusionUsage,
    GetExclusionUsage,
    HasExcludedClaims,
    ReadExcludedTags,
)
from bodega.protocol.records.exclusions import compute_shard_quota
from bodega.protocol.records.tags import TagArray, decode_tags, select_distinct_tags
from bodega.protocol.shard_messages import LookUpTags, TagState, WaitUntilSaved
from bodega.protocol.timeouts import POSITION_WAIT_SECONDS
from bodega.raft.interface import Leadership
from bodega.shard.exclusions import MemberTagSet, ReportFlag
from bodega.shard.leader import ShardLeader
from bodega.shard.state import AddExclusions, MarkReportedTags, encode_command
from bodega.shard.storage import ShardStorage

ExclusionRequest = ExcludeTags | GetExclusionUsage | CountExclusions | ReadExcludedTags | HasExcludedClaims


class ExclusionHandler:
    """Lives for one term of leadership."""

    def __init__(
        self,
        leader: ShardLeader,
        leadership: Leadership,
        storage: ShardStorage,
        shard: int,
        shard_count: int,
    ) -> None:
        self._leader = leader
        self._leadership = leadership
        self._exclusions = storage.state.exclusions
        self._sessions = storage.state.sessions
        self._registrants = storage.registrants
        self._shard = shard
        self._shard_count = shard_count

    async def handle_request(self, peer: Peer, request: ExclusionRequest) -> Any:
        if isinstance(request, CountExclusions):
            return await self._count_exclusions(request)
        if isinstance(request, HasExcludedClaims):
            return await self._has_excluded_claims(peer, request.session_id)
        await self._wait_for_position(request.policy.ledger_position)
        if isinstance(request, ReadExcludedTags):
            return await self._read_tags(request)
        tags = select_distinct_tags(self._leader.decode_own_tags(request.tags, limits.MAX_CLAIM_TAGS))
        member = self._exclusions.get_member(peer.member_number, request.policy.generation)
        if isinstance(request, ExcludeTags):
            await self._add_tags(member, member.select_new_tags(tags))
            return ExclusionStates(await self._report_states(member, request.tags))
        await self._leadership.confirm_leadership()
        return ExclusionUsage(len(member.tags), len(member.select_new_tags(tags)))

    async def _add_tags(self, member: MemberTagSet, new_tags: TagArray) -> None:
        if not len(new_tags):
            return
        policy = member.policy
        max_count = compute_shard_quota(policy.quota, self._shard_count)
        if len(member.tags) + len(new_tags) > max_count:  # The command repeats this for concurrent requests.
            raise QuotaExceededError(f"the member has used its quota of {policy.quota} exclusions")
        self._leader.check_disk_space()
        command = AddExclusions(policy.member_number, policy.generation, new_tags.tobytes(), max_count)
        if error := await self._leadership.propose_command(encode_command(command)):
            raise error

    async def _report_states(self, member: MemberTagSet, tags: bytes) -> bytes:
        member_number, generation = member.policy.member_number, member.policy.generation
        states = await self._lookup_states(tags)
        self._exclusions.get_member(member_number, generation)  # Raises after a lift.
        is_excluded = np.frombuffer(states, np.uint8) == TagState.EXCLUDED.value
        unreported = member.remove_flagged_tags(decode_tags(tags)[is_excluded], ReportFlag.REPORTED)
        if len(unreported := select_distinct_tags(unreported)):
            is_registered = await self._registrants.lookup_values(unreported, is_bulk=True) != 0
            command = MarkReportedTags(
                member_number,
                generation,
                unreported[~is_registered].tobytes(),
                unreported[is_registered].tobytes(),
            )
            await self._leadership.propose_command(encode_command(command))
        return states

    async def _has_excluded_claims(self, peer: Peer, session_id: int) -> bool:
        await self._leadership.confirm_leadership()
        if (session := self._sessions.get(session_id)) is None:
            return False
        if session.member_number != peer.member_number:
            raise AccessDeniedError(f"session {session_id} belongs to another member")
        for claim in list(session.claims) if self._exclusions.entry_count else ():
            if len(self._exclusions.find_excluded_indexes(decode_tags(claim.select_open_tags()))):
                return True
            await asyncio.sleep(0)
        return False

    async def _count_exclusions(self, request: CountExclusions) -> list[ExclusionCount]:
        await self._wait_for_position(request.ledger_position)
        await self._leadership.confirm_leadership()
        counts = []
        for member in list(self._exclusions.members.values()):
            reported_count = len(member.tags) - member.reported_flags.count(ReportFlag.UNREPORTED)
            counts.append(ExclusionCount(member.policy, len(member.tags), reported_count))
            if request.verifies_tags:
                counts[-1].violation_count = await self._count_violations(member)
        return counts

    async def _count_violations(self, member: MemberTagSet) -> int:
        tags, violation_count = member.select_flagged_tags(ReportFlag.REPORTED), 0
        for start in range(0, len(tags), limits.MAX_CLAIM_TAGS):
            states = await self._lookup_states(tags[start : start + limits.MAX_CLAIM_TAGS].tobytes())
            if self._exclusions.members[member.policy.member_number] is not member:
                break  # The tags were lifted meanwhile.
            violation_count += len(states) - states.count(TagState.EXCLUDED)
            await asyncio.sleep(0)
        return violation_count

    async def _read_tags(self, request: ReadExcludedTags) -> bytes:
        await self._leadership.confirm_leadership()
        member = self._exclusions.members.get(request.policy.member_number)
        if member is None or member.policy.generation != request.policy.generation:
            return b""
        return member.tags[request.first_index : request.first_index + limits.MAX_PAGE_ENTRY_COUNT].tobytes()

    async def _lookup_states(self, tags: bytes) -> bytes:
        return (await self._leader.lookup_tags(LookUpTags(self._shard, tags, report_exclusions=True))).states

    async def _wait_for_position(self, ledger_position: int) -> None:
        request = WaitUntilSaved(self._shard, ledger_position, POSITION_WAIT_SECONDS)
        if (await self._leader.wait_until_saved(request)).ledger_position < ledger_position:
            raise RequestRefusedError(f"shard {self._shard} has not saved {ledger_position=} yet")
