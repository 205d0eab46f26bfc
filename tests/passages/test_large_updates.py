"""An update of passages has its full size, however scattered its offsets are."""

import msgspec
import numpy as np
import pytest

from bodega.ledger.ranges import count_offsets
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import AcceptUpdate, ShardClaims
from bodega.protocol.limits import MAX_FRAME_BYTES, MAX_SHARD_COUNT, MAX_UPDATE_RECORDS
from bodega.protocol.records.offset_ranges import MAX_SHARD_HEADER_BYTES, read_ranges
from bodega.protocol.shard_messages import ClaimReceipt, TagState
from bodega.protocol.tensors import encode_tensors
from tests.client.simulated import simulate

RECEIPT = ClaimReceipt(2**32 - 1, bytes(16))


@simulate(shard_count=1, has_passages=True, lease_seconds=30.0)
async def test_update_holds_500000_tags_of_which_none_are_adjacent(harness):
    tags = np.random.default_rng(0).integers(1, 2**64, (2 * MAX_UPDATE_RECORDS, 2), np.uint64)
    async with harness.create_client([]) as client:
        session = client._engine._sessions.claimer.session
        outcomes = [await session.claim(0, part) for part in np.array_split(tags, 64)]
        offsets = np.concatenate([outcome.offsets for outcome in outcomes])
        update = encode_tensors(harness.compute_delta([]))
        assert (await session.submit("scattered", 0, {0: offsets[offsets % 2 == 0]}, update)).accepted
        assert (await harness.fetch_summary()).accepted_record_count == MAX_UPDATE_RECORDS
        request_sizes = [len(msgspec.msgpack.encode(r)) for r in harness.list_requests(client, AcceptUpdate)]
        assert 4 * MAX_UPDATE_RECORDS < max(request_sizes) < MAX_FRAME_BYTES
        await harness.wait_until(lambda: harness.get_time() > session.lease_seconds / 2)
        states = (await session.claim(0, tags[-1000:])).states
    assert ((states == TagState.DONE) == (offsets[-1000:] % 2 == 0)).all()


def test_shard_header_is_within_its_bound():
    claims = ShardClaims(MAX_SHARD_COUNT - 1, b"", RECEIPT, bytes(2**16))
    assert len(msgspec.msgpack.encode(claims)) - len(claims.offsets) <= MAX_SHARD_HEADER_BYTES


@pytest.mark.parametrize(("ranges", "offsets"), [(bytes(8), bytes(4)), (b"", bytes(5))])
def test_malformed_offsets_are_refused(ranges, offsets):
    with pytest.raises(InputError, match="bytes of ranges and"):
        read_ranges(ShardClaims(0, ranges, RECEIPT, offsets))


def test_repeated_offset_is_refused():
    ranges = read_ranges(ShardClaims(0, b"", RECEIPT, np.array([3, 5, 5], "<u4").tobytes()))
    with pytest.raises(InputError, match="disjoint"):
        count_offsets(ranges, 10)
