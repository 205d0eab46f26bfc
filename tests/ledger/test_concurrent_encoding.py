import asyncio

import msgspec
import pytest

from bodega.ledger.live_state import Feed, LiveState, Session
from bodega.ledger.storage.encoding import encode_parts
from bodega.protocol.versions import LATEST_CLUSTER_VERSION


def mutate_in_place(value):
    """Change every mutable container in `value`, without regard to its declared types."""
    if isinstance(value, dict):
        value[-1] = 1
    elif isinstance(value, list):
        value.append(1)
    elif isinstance(value, msgspec.Struct) and not value.__struct_config__.frozen:
        for name in value.__struct_fields__:
            mutate_in_place(getattr(value, name))


@pytest.mark.parametrize("field_name", LiveState.__struct_fields__)
def test_encoding_omits_changes_that_follow_its_start(field_name):
    sessions = {1: Session(1, "library", 1000, 0)}
    live = LiveState([Feed()], sessions=sessions, rule_version=LATEST_CLUSTER_VERSION)
    expected = msgspec.msgpack.encode(live)

    async def encode_during_change():
        encoding = asyncio.create_task(encode_parts(live))
        await asyncio.sleep(0)
        assert not encoding.done()
        mutate_in_place(getattr(live, field_name))
        setattr(live, field_name, "replaced")
        return msgspec.msgpack.encode(await encoding)

    assert asyncio.run(encode_during_change()) == expected
