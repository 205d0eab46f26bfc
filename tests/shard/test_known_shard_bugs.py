"""Open bugs of a shard; see docs/known-bugs.md."""

import numpy as np
import pytest

from bodega.protocol.shard_messages import ClaimTags, TagState
from tests.shard.shard_harness import create_tags, run_scenario
from tests.shard.test_freed_tags import MEMBER, free_shared_tags


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K206: the freed set is not saved")
def test_takeover_of_an_overflowed_tag_is_confirmed_after_a_restart(tmp_path):
    async def scenario(harness):
        for start in (0, 4, 8):
            await free_shared_tags(harness, range(start, start + 4))
        await harness.replicas[1].save_checkpoint()
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica("second")
        await harness.change_leader()
        claim = ClaimTags(0, await harness.open_session(), create_tags([0, 99, 11]), report_takeovers=True)
        result = await harness.send_request(claim, MEMBER)
        assert list(result.states) == [TagState.WON] * 3
        assert np.frombuffer(result.takeover_offsets, "<u4").tolist() == [0, 2]

    run_scenario(tmp_path, scenario, max_retained_freed_tags=3)
