import asyncio

from bodega.ledger.relay import RenewalRelay
from bodega.ledger.settings import LedgerSettings
from bodega.protocol.errors import OutcomeUnknownError, SessionExpiredError, encode_error
from bodega.protocol.ledger_messages import RenewSession


class FakeRouter:
    start_background_task = staticmethod(asyncio.create_task)

    def __init__(self):
        self.batches = []

    async def call_leader(self, request, timeout_seconds):
        self.batches.append([(number, renewal.session_id) for number, renewal in request.renewals])
        if len(self.batches) > 1:
            raise OutcomeUnknownError("no leader")
        return [None, encode_error(SessionExpiredError("expired"))]


def test_concurrent_renewals_share_a_call_and_get_their_own_answers():
    async def scenario():
        router = FakeRouter()
        relay = RenewalRelay(router, LedgerSettings())
        for expected_types in ([type(None), SessionExpiredError, type(None)], [OutcomeUnknownError] * 3):
            calls = [relay.relay_renewal(number, RenewSession(10 + number, 0)) for number in (1, 2, 1)]
            assert list(map(type, await asyncio.gather(*calls, return_exceptions=True))) == expected_types
        assert router.batches == [[(1, 11), (2, 12)]] * 2

    asyncio.run(scenario())
