"""A leader's wall clock that was ahead has no effect once it is corrected."""

import contextlib
import datetime
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from bodega.ledger import commands
from bodega.protocol.identity import Peer, Role
from bodega.transport import certificates
from bodega.transport.member_issuer import certify_member
from tests.ledger.mean_ledger import Ledger


def test_enrolled_certificate_is_valid_at_once(monkeypatch):
    now = datetime.datetime.now(datetime.UTC)
    fast_clock = SimpleNamespace(now=lambda _: now + datetime.timedelta(days=20))
    monkeypatch.setattr(certificates, "datetime", SimpleNamespace(datetime=fast_clock, UTC=datetime.UTC))
    public_key = ec.generate_private_key(ec.SECP256R1()).public_key()
    encoded_key = public_key.public_bytes(Encoding.X962, PublicFormat.CompressedPoint)
    certificate = certify_member(Peer(Role.MEMBER, "a", 1), bytes(32), bytes(32), encoded_key)
    assert x509.load_pem_x509_certificate(certificate.encode()).not_valid_before_utc <= now


def test_last_seen_time_in_the_future_is_replaced(tmp_path):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(1)
        ledger.apply_command(commands.TickCommand(0, [], {}, 3_000_000))
        ledger.apply_command(commands.CloseCommand(session_id=1, member_number=1))
        ledger.advance_time(0, [commands.Opening(1, "")])
        assert ledger.state.get_member_totals()[1].last_seen_time == 1_000_000
        ledger.apply_command(commands.CloseCommand(session_id=max(ledger.live.sessions), member_number=1))
        assert ledger.state.get_member_totals()[1].last_seen_time == 1_000_000


@pytest.mark.parametrize(("rule_version", "last_seen_time"), [(3, 3_000_000), (5, 1_000_005)])
def test_expiry_keeps_a_later_last_seen_time_that_is_past_or_of_rule_version_3(
    tmp_path, rule_version, last_seen_time
):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(1, rule_version)
        ledger.live.get_totals(1).last_seen_time = last_seen_time
        ledger.advance_time(1_000_000)
        assert not ledger.live.sessions
        assert ledger.live.members[1].last_seen_time == last_seen_time
