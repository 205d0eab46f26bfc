import asyncio
import contextlib
import gc
import weakref

from bodega.protocol.errors import NotLeaderError
from bodega.shard.batching import PendingClaim


def test_a_failed_claim_is_collected():
    async def fail_claim():
        claim = PendingClaim(1, None, None, asyncio.get_running_loop().create_future())
        claim.reply.set_exception(NotLeaderError("the term has ended"))
        with contextlib.suppress(NotLeaderError):
            await claim.reply
        return weakref.ref(claim.reply)

    reference = asyncio.run(fail_claim())
    gc.collect()
    assert reference() is None
