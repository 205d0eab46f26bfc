"""The ledger's summary fits in one frame, since `status`, `audit` and `member revoke` need it."""

import asyncio

import msgspec

from bodega.ledger import commands
from bodega.ledger.settings import LedgerSettings
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.limits import MAX_SERVER_FRAME_BYTES
from tests.ledger.test_ledger import NODE, run_ledger


def test_summary_names_every_member_when_all_use_their_session_quota(tmp_path):
    expected_names = {number: f"member-{number}" for number in range(1, 41)}

    async def fetch_summary():
        async with run_ledger(tmp_path) as ledger:
            for number, name in expected_names.items():
                openings = [commands.Opening(number, name)] * LedgerSettings().max_sessions_per_member
                await ledger.propose_command(commands.encode_command(commands.TickCommand(0, openings, {})))
            return await ledger.call(GetLedgerSummary(), NODE)

    summary = asyncio.run(fetch_summary())
    byte_count = len(msgspec.msgpack.encode(summary))
    assert byte_count < MAX_SERVER_FRAME_BYTES
    assert {session.member_number: session.member_name for session in summary.sessions} == expected_names
