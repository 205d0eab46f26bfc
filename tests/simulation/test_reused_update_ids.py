"""A verdict covers exactly the bytes and the records that were sent."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from bodega.ledger import ranges
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import CloseSession
from bodega.transport.uploads import upload_blob
from tests.simulation.test_store_scenarios import SHAPE, check_scenario


def test_other_update_under_an_accepted_id_is_refused():
    async def scenario(cluster, member):
        first = await member.prepare_update(["first"])
        verdict = await member.router.call_leader(first)
        second, data = await member.prepare_submission(["second"])
        blob = await upload_blob(member.router, f"update.{member.session_id}.{first.update_id}", data)
        other_bytes = replace(first, digest=blob.digest, blob_receipts=blob.receipts)
        for request in (
            other_bytes,
            replace(other_bytes, blob_receipts=[]),
            replace(first, claims=second.claims),
        ):
            with pytest.raises(InputError, match="its own update_id"):
                await member.router.call_leader(request)
        assert await member.router.call_leader(first) == verdict
        await member.router.call_leader(CloseSession(member.session_id))
        assert await member.router.call_leader(first) == verdict
        with pytest.raises(InputError, match="its own update_id"):
            await member.router.call_leader(other_bytes)

    check_scenario(scenario, SHAPE)


def test_subsets_of_ranges_match_those_of_sets():
    offset_sets = {b"": set()}
    for bound_count in (2, 4, 6):
        for bounds in itertools.combinations_with_replacement(range(6), bound_count):
            parts = list(map(range, bounds[::2], bounds[1::2]))
            if all(parts):
                offset_sets[np.array(bounds, "<u4").tobytes()] = set().union(*parts)
    for accepted, added in itertools.product(offset_sets, filter(None, offset_sets)):
        assert ranges.contains_ranges(accepted, added) == (offset_sets[added] <= offset_sets[accepted])
