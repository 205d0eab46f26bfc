"""The checker passes valid histories and names the broken promise in each invalid one."""

import hashlib

import msgspec
import numpy as np
import pytest

from bodega.client.fake_trainer import compute_fake_delta
from bodega.protocol import ledger_messages as ledger
from bodega.protocol import shard_messages as shard
from bodega.protocol.errors import OutcomeUnknownError, QuotaExceededError, SessionExpiredError
from bodega.protocol.records.exclusion_messages import ExcludeTags, ExclusionStates, LiftExclusions
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.shard_messages import TagState
from bodega.simulation.history.calls import Call, CallRecorder, merge_recordings, read_history, write_history
from bodega.simulation.history.checker import check_history, check_training
from bodega.simulation.history.leaks import LeakScanner
from bodega.simulation.history.report import CheckReport, Promise
from tests.cluster.commands import run_command

TAG = b"t" * 16
LEASE_SECONDS = 10
RECEIPT = shard.ClaimReceipt(1, b"")
WON, CONTESTED, DONE, UNCLAIMED = TagState.WON, TagState.CONTESTED, TagState.DONE, TagState.UNCLAIMED


def create_call(start, request, outcome, duration=0.1):
    call = Call("client", request, start)
    call.set_outcome(start + duration, outcome)
    return call


def renew(start, session_id, error=None):
    return create_call(
        start, ledger.RenewSession(session_id, 0), error or ledger.Lease(session_id, LEASE_SECONDS)
    )


def register(start, client):
    """Session 3 belongs to `client`, which registers the tag and stays alive for 45 s."""
    calls = [
        create_call(0, ledger.OpenSession(TAG), ledger.Lease(3, LEASE_SECONDS)),
        create_call(start, shard.RegisterTags(0, TAG), shard.RegisterResult(bytes([shard.Sharing.SHARED]))),
        *(renew(t, 3) for t in range(5, 50, 5)),
    ]
    return [msgspec.structs.replace(call, client=client) for call in calls]


def claim(start, session_id, state, offset=0, tag=TAG, duration=0.1):
    offsets = np.array([offset] if state == WON else [], "<u4").tobytes()
    outcome = (
        OutcomeUnknownError("")
        if state is None
        else shard.ClaimResult(bytes([state]), offsets, b"", RECEIPT, 0)
    )
    return create_call(start, shard.ClaimTags(0, session_id, tag), outcome, duration)


def look_up(start, state, duration=0.1):
    return create_call(start, shard.LookUpTags(0, TAG), shard.LookupResult(bytes([state])), duration)


def accept(start, session_id, number, outcome=None):
    claims = [ledger.ShardClaims(0, np.array([0, 1], "<u4").tobytes(), RECEIPT)]
    request = ledger.AcceptUpdate(session_id, f"u{number}", 0, claims, bytes(32), [])
    return create_call(start, request, outcome or ledger.Verdict(True, number, 7))


def exclude_tag(start, error=None, generation=0):
    request = ExcludeTags(0, ExclusionPolicy(member_number=9, quota=1, generation=generation), TAG)
    return create_call(start, request, error or ExclusionStates(bytes([CONTESTED])))


def lift_exclusion(start, error=None):
    return create_call(start, LiftExclusions(9, 0), error)


def list_updates(*session_ids):
    updates = [ledger.AcceptedUpdate(n, key, f"u{n}", 1, 0, 1, b"") for n, key in enumerate(session_ids, 1)]
    return create_call(999, ledger.ListUpdates(0), updates)


def find_broken_promises(calls, outages=()):
    history = sorted([renew(0, 1), renew(0, 2), *calls], key=lambda call: call.start)
    report = check_history(history, outages)
    return {promise.value for promise, verdict in report.promises.items() if verdict.violation_count}


def resubmit(first_outcome):
    first_attempt = [claim(1, 1, WON), renew(9, 2), accept(11, 1, 1, first_outcome)]
    return [*first_attempt, claim(12, 2, WON), accept(13, 2, 1), list_updates(2)]


EXPIRY = SessionExpiredError("")
RETRIED_RENEWAL = [
    create_call(start, ledger.RenewSession(1, 0, 2000), outcome)
    for start, outcome in ((2, OutcomeUnknownError("")), (8, ledger.Lease(1, LEASE_SECONDS)))
]
NO_TAKEOVER = [claim(1, 1, WON), claim(2, 2, CONTESTED), *(renew(t, 2) for t in range(5, 50, 5))]
LONG_WAIT = [*NO_TAKEOVER, claim(45, 2, WON)]
LIFT = [exclude_tag(3, ExclusionStates(bytes([TagState.EXCLUDED]))), lift_exclusion(4)]
SAVED = create_call(3, shard.WaitUntilSaved(0, 7, 1.0), shard.SavedPosition(7))

CASES = {
    "no operations": ([], ""),
    "claim, accept, done": ([claim(1, 1, WON), accept(2, 1, 1), claim(3, 2, DONE), list_updates(1)], ""),
    "accepted but not yet saved": (
        [claim(1, 1, WON), accept(2, 1, 1), claim(3, 2, CONTESTED), list_updates(1)],
        "",
    ),
    "takeover after expiry": (
        [claim(1, 1, WON), renew(8, 2), look_up(10.5, UNCLAIMED), claim(11, 2, WON)],
        "",
    ),
    "takeover after close": (
        [claim(1, 1, WON), create_call(2, ledger.CloseSession(1), None), claim(3, 2, WON)],
        "",
    ),
    "timed-out claim took effect": ([claim(1, 1, None), claim(2, 2, CONTESTED)], ""),
    "timed-out claim had no effect": ([claim(1, 1, None), claim(2, 2, WON)], ""),
    "timed-out accept took effect": (
        [claim(1, 1, WON), accept(2, 1, 1, OutcomeUnknownError("")), look_up(3, DONE), list_updates(1)],
        "",
    ),
    "slow read overlaps the claim": ([look_up(0.5, UNCLAIMED, duration=3), claim(1, 1, WON)], ""),
    "resubmitted after its rejection": (resubmit(ledger.Verdict(False, rejection="session_expired")), ""),
    "resubmitted without a verdict": (resubmit(OutcomeUnknownError("")), "P2"),
    "retried renewal counts from its first attempt": ([*RETRIED_RENEWAL, renew(12.5, 1, EXPIRY)], ""),
    "retried renewal cut short": ([*RETRIED_RENEWAL, renew(11.5, 1, EXPIRY)], "P5"),
    "double grant": ([claim(1, 1, WON), claim(2, 2, WON)], "P6"),
    "takeover within a renewed lease": (
        [claim(1, 1, WON), renew(5, 1), renew(8, 2), claim(11, 2, WON)],
        "P6",
    ),
    "grant after acceptance": (
        [claim(1, 1, WON), accept(2, 1, 1), renew(9, 2), claim(15, 2, WON), list_updates(1)],
        "P6",
    ),
    "stale unclaimed read": ([claim(1, 1, WON), look_up(2, UNCLAIMED)], "P5"),
    "own claim contested": ([claim(0.5, 2, None), claim(1, 1, WON), claim(2, 1, CONTESTED)], "P5"),
    "contested by nobody": ([claim(1, 1, CONTESTED), claim(2, 2, WON)], "P5"),
    "done reverts": (
        [claim(1, 1, WON), accept(2, 1, 1), look_up(3, DONE), look_up(4, CONTESTED), list_updates(1)],
        "P5",
    ),
    "saved reverts": (
        [claim(1, 1, WON), accept(2, 1, 1), SAVED, look_up(4, CONTESTED), list_updates(1)],
        "P5",
    ),
    "lease cut short": ([renew(3, 1, SessionExpiredError(""))], "P5"),
    "expired session revived": ([renew(11, 1, SessionExpiredError("")), renew(12, 1)], "P5"),
    "done before acceptance": ([claim(1, 1, WON), look_up(2, DONE), accept(3, 1, 1), list_updates(1)], "P1"),
    "accepted update lost": ([claim(1, 1, WON), accept(2, 1, 1), list_updates()], "P1"),
    "tag accepted twice": ([claim(1, 1, WON), accept(2, 1, 1), accept(3, 1, 2), list_updates(1, 1)], "P2"),
    "accepted after expiry": (
        [claim(1, 1, WON), renew(11, 1, SessionExpiredError("")), accept(12, 1, 1), list_updates(1)],
        "P2",
    ),
    "offset reused": ([claim(1, 1, WON), claim(2, 1, WON, tag=b"u" * 16)], "P2"),
    "offset changed": ([claim(1, 1, WON), claim(2, 1, WON, offset=1)], "P2"),
    "slow takeover": (LONG_WAIT, "P4"),
    "slow takeover after a lost unknown claim": (
        [*LONG_WAIT, claim(10.02, 2, None), claim(45, 2, CONTESTED)],
        "P4",
    ),
    "slow takeover after an early unknown claim": (
        [*LONG_WAIT, claim(3, 2, None), claim(10.02, 2, CONTESTED)],
        "P4",
    ),
    "excluded tag not taken over": ([*NO_TAKEOVER, exclude_tag(3)], ""),
    "possibly excluded tag not taken over": ([*NO_TAKEOVER, exclude_tag(3, OutcomeUnknownError(""))], ""),
    "exclusion after the takeover limit": ([*NO_TAKEOVER, exclude_tag(42)], "P4"),
    "slow takeover after a refused exclusion": ([*LONG_WAIT, exclude_tag(3, QuotaExceededError(""))], "P4"),
    "slow takeover after an early lift": ([*LONG_WAIT, exclude_tag(3), lift_exclusion(4)], "P4"),
    "slow takeover after a late lift": ([*LONG_WAIT, exclude_tag(3), lift_exclusion(12)], "P4"),
    "takeover within the limit after a lift": ([*LONG_WAIT, exclude_tag(3), lift_exclusion(20)], ""),
    "lift with an unknown outcome": (
        [*NO_TAKEOVER, exclude_tag(3), lift_exclusion(4, OutcomeUnknownError(""))],
        "",
    ),
    "excluded again after a lift": (
        [*NO_TAKEOVER, exclude_tag(3), lift_exclusion(4), exclude_tag(5, generation=1)],
        "",
    ),
    "record stops waiting once it is answered as excluded": (
        [*LONG_WAIT, exclude_tag(3), claim(11, 2, TagState.EXCLUDED), lift_exclusion(12)],
        "",
    ),
    "slow takeover between two exclusions": (
        [*LONG_WAIT, exclude_tag(3), lift_exclusion(11), exclude_tag(44, generation=1)],
        "P4",
    ),
    "overlapping exclusions count once": (
        [*LONG_WAIT, exclude_tag(3), exclude_tag(4), exclude_tag(11), lift_exclusion(13)],
        "P4",
    ),
    "another client's excluded answer does not end the wait": (
        [
            *(claim(1, 1, WON), *register(2, "other")),
            *(exclude_tag(3), claim(11, 2, TagState.EXCLUDED), lift_exclusion(12)),
        ],
        "P4",
    ),
    "done may mean excluded": ([exclude_tag(3, OutcomeUnknownError("")), look_up(4, DONE)], ""),
    "done after a refused exclusion": ([exclude_tag(3, QuotaExceededError("")), look_up(4, DONE)], "P1"),
    "done before the shard has applied a lift": ([*LIFT, look_up(5, DONE), look_up(6, UNCLAIMED)], ""),
    "done after a lift": ([*LIFT, look_up(5, UNCLAIMED), look_up(6, DONE)], "P1"),
    "excluded after a lift": ([*LIFT, look_up(5, UNCLAIMED), look_up(6, TagState.EXCLUDED)], "P8"),
    "registered tag not taken over": ([claim(1, 1, WON), *register(2, "other")], "P4"),
    "registered tag taken over": ([claim(1, 1, WON), *register(2, "other"), claim(39, 3, WON)], ""),
    "tag registered after the expiry": ([claim(1, 1, WON), *register(11, "other")], ""),
}


@pytest.mark.parametrize("name", CASES)
def test_history_verdict(name):
    calls, expected_promises = CASES[name]
    assert find_broken_promises(calls) == set(expected_promises.split())


def test_outage_does_not_count_against_takeover():
    assert find_broken_promises(LONG_WAIT, outages=[(12, 20)]) == set()


@pytest.mark.parametrize(
    ("update_texts", "model_texts", "expected_promises"),
    [(["a", "b"], "ab", ""), (["a"], "a", "P3"), (["a", "b"], "a", "P1"), (["a", "b", "a"], "aba", "P1 P2")],
)
def test_training_verdict(update_texts, model_texts, expected_promises):
    report = CheckReport()
    updates = list_updates(*[1] * len(update_texts)).response
    trained_texts = {update.update_id: [text] for update, text in zip(updates, update_texts, strict=True)}
    check_training(
        report, updates, trained_texts, {"a", "b"}, compute_fake_delta(b"seed", model_texts), b"seed"
    )
    broken_promises = {promise for promise, verdict in report.promises.items() if verdict.violation_count}
    assert broken_promises == set(expected_promises.split())


def test_recording_keeps_a_call_whose_outcome_was_cut_short(tmp_path):
    recorder = CallRecorder(tmp_path / "calls", "client", iter(range(9)).__next__)
    first, second = claim(0, 1, WON, duration=1), claim(2, 1, WON)
    recorder(first.request)(first.response)
    recorder(second.request)(second.response)
    (tmp_path / "calls").write_bytes((tmp_path / "calls").read_bytes()[:-5])
    write_history(tmp_path / "history", merge_recordings([tmp_path / "calls"]))
    assert read_history(tmp_path / "history") == [first, Call("client", second.request, 2)]


@pytest.mark.parametrize("padding", [0, 3, 2**18 - 4])
def test_leak_scanner_finds_records_and_unkeyed_hashes(padding):
    text = "The quick brown fox jumps over the lazy dog"
    scanner = LeakScanner([text, ""])
    digest = hashlib.sha256(text.encode())
    for leak in (text.encode(), digest.digest()[:16], digest.hexdigest().encode()):
        assert scanner.find_leak(bytes(padding) + leak) is not None
    assert scanner.find_leak(bytes(padding) + hashlib.blake2b(text.encode(), key=b"key").digest()) is None


@pytest.mark.parametrize("relative_path", ["log", ".hidden", "data/shard/index/run", "lost+found/1"])
def test_leak_scanner_reads_every_file_of_every_directory(tmp_path, relative_path):
    text, report = "The quick brown fox jumps over the lazy dog", CheckReport()
    (tmp_path / "first").mkdir()
    (path := tmp_path / "second" / relative_path).parent.mkdir(parents=True)
    path.write_text(text)
    LeakScanner([text]).check_directories(report, [tmp_path / "first", tmp_path / "second"])
    assert report.promises[Promise.P7].violation_count == 1


@pytest.mark.parametrize(
    ("gap_seconds", "skew_seconds", "expected_exit_code"), [(0.1, 0, 1), (0.1, 0.2, 0), (0.3, 0.2, 1)]
)
def test_calls_within_the_clock_skew_are_concurrent(tmp_path, gap_seconds, skew_seconds, expected_exit_code):
    calls = [renew(0, 1), renew(0, 2), claim(1, 1, WON), accept(2, 1, 1), SAVED, list_updates(1)]
    write_history(tmp_path / "history.jsonl", [*calls, claim(SAVED.end + gap_seconds, 2, CONTESTED)])
    arguments = ["check", tmp_path / "history.jsonl", "--max-clock-skew-seconds", skew_seconds]
    output = run_command(*arguments, expected_exit_code=expected_exit_code).stdout
    assert ("P5 VIOLATED" in output) == bool(expected_exit_code)


def test_the_check_command_does_not_count_recorded_outages(tmp_path):
    write_history(tmp_path / "history.jsonl", [renew(0, 1), renew(0, 2), *LONG_WAIT])
    assert "P4 VIOLATED" in run_command("check", tmp_path / "history.jsonl", expected_exit_code=1).stdout
    (tmp_path / "summary.json").write_text('{"outages": [[12, 40]]}')
    assert "P4 held" in run_command("check", tmp_path / "history.jsonl").stdout


@pytest.mark.parametrize(("content", "message"), [("", "has no calls"), ('{"client":', "is not a history")])
def test_the_check_command_refuses_an_empty_or_truncated_history(tmp_path, content, message):
    (tmp_path / "history.jsonl").write_text(content)
    assert message in run_command("check", tmp_path / "history.jsonl", expected_exit_code=2).stderr
