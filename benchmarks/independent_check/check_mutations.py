"""Shows that check.py can fail: `check_mutations.py RUN_DIRECTORY` of a run that passes.

Each mutation edits the loaded history as one bug in the service would, and must trigger its rule.
"""

import gc
import pickle
import sys
from functools import partial
from pathlib import Path

import numpy as np
from check import Checker
from history import (
    CONTESTED,
    DONE,
    NOT_DONE,
    UNCLAIMED,
    WON,
    Answer,
    History,
    Session,
    Stream,
    Tag,
    Update,
    load_run,
)
from workload import BUFFER_NAME, COPIES_NAME, TENSOR_NAME, WEIGHTS_NAME


def find_win(history: History) -> tuple[Tag, Answer]:
    """Return a tag that only one session ever won, and that answer."""
    for tag in history.tags.values():
        wins = [answer for answer in tag.answers if answer.state == WON]
        is_single = len(wins) == 1 and len(tag.claim_times) == 1
        if is_single and wins[0].end + 1 < history.sessions[wins[0].session_id].earliest_expiry:
            return tag, wins[0]
    raise LookupError("no tag has exactly one winner")


def add_answer(history: History, state: int, delay_seconds: float, session_id: int = 0) -> None:
    tag, win = find_win(history)
    time = win.end + delay_seconds
    tag.answers.append(Answer(state, time, time, win.machine, session_id, 2**31))


def grant_twice(history: History) -> None:
    history.sessions[-1] = Session(job="text-rival", confirmations=[(0.0, 0.0)], confirmed_until=float("inf"))
    add_answer(history, WON, 0.001, session_id=-1)


def revert_done(history: History) -> None:
    add_answer(history, DONE, 5000)
    add_answer(history, UNCLAIMED, 5001)


def accept_tag_twice(history: History) -> None:
    tag, win = find_win(history)
    other = next(
        u for i, u in history.updates.items() if i in history.accepted and u.session_id != win.session_id
    )
    other.ranges.setdefault(tag.shard, []).append([2**31, 2**31 + 1])
    add_answer(history, WON, 5000, other.session_id)


def lose_accepted_update(history: History) -> None:
    updates = ((update_id, history.updates[update_id]) for update_id in history.accepted)
    del history.accepted[next(i for i, u in updates if u.verdicts and u.submission["record_ids"])]


def aggregate_update_twice(history: History) -> None:
    history.run.model[TENSOR_NAME] += np.frombuffer(
        history.updates[next(iter(history.accepted))].submission["delta"], np.int64
    )


def keep_one_copy(history: History) -> None:
    del next(iter(history.accepted.values()))["receipt_stores"][1:]


def skip_record(history: History) -> None:
    submission = history.updates[next(iter(history.accepted))].submission
    submission["delta"] = (np.frombuffer(submission["delta"], np.int64) - 1).tobytes()


def send_foreign_hint(history: History) -> None:
    stream = history.events["finish"][0][0]
    history.notices.append((stream, 0.0, [], {"freed_tags": [], "shared_fingerprints": b"none"}))


def change_share(history: History) -> None:
    next(iter(history.accepted.values()))["weight"]["share"] /= 2


def set_last_factor(name: str, value: float, history: History) -> None:
    next(reversed(history.accepted.values()))["weight"][name] = value


def change_model(name: str, history: History) -> None:
    history.run.model[name] += 2


def accept_after_expiry(history: History) -> None:
    update = history.updates[next(iter(history.accepted))]
    history.sessions[update.session_id].ended_time = update.send_time - 0.001


def train_without_lease(history: History) -> None:
    session = next(s for s in history.sessions.values() if s.batches and not s.pause_times)
    session.batches.append({"time": session.confirmed_until + 1, "record_ids": []})


def keep_claim(history: History) -> None:
    tag, win = find_win(history)
    tag.answers[:] = [win]
    add_answer(history, CONTESTED, 5000)


def ignore_registered_tag(history: History) -> None:
    tag, win = find_win(history)
    times = [(win.end, win.end), (win.end + 5000, win.end + 5000)]
    history.sessions[-1] = Session(win.machine, "text-holder", 0, 10.0, times[:1], win.end + 10)
    history.sessions[-2] = Session(win.machine, "text-waiter", 0, 10.0, times, win.end + 5010)
    tag.answers[:] = [win._replace(session_id=-1), win._replace(state=NOT_DONE, process=("text-waiter", 0))]
    tag.claim_times = {-1: win.start}


def list_held_tag(history: History) -> None:
    tag, win = find_win(history)
    tag_bytes = next(key for key, value in history.tags.items() if value is tag)
    notices = {"freed_tags": [(0, 1, tag_bytes[:4])], "shared_fingerprints": b""}
    history.notices.append((Stream(win.machine, "text-0", 0, []), win.end, [0], notices))


def get_first_update(history: History) -> Update:
    return history.updates[next(iter(history.accepted))]


def set_first_entry(name: str, value: int, history: History) -> None:
    next(iter(history.accepted.values()))[name] = value


def scale_upload(name: str, factor: float, history: History) -> None:
    upload = get_first_update(history).upload
    upload[name] = (np.frombuffer(upload[name], np.float32) * np.float32(factor)).tobytes()


def shift_uploads(history: History) -> None:
    """Add 1% of its root mean square to every upload."""
    for update_id in history.accepted:
        upload = history.updates[update_id].upload
        copies = np.frombuffer(upload["copies"], np.float32)
        upload["copies"] = (copies + np.sqrt(np.square(copies).mean()) / 100).astype(np.float32).tobytes()


def resend_without_verdict(history: History) -> None:
    """An accepted update was first sent under another session, which never got its verdict."""
    stream, event = next(
        (stream, event)
        for stream in history.run.streams
        for event in stream.events
        if event["event"] == "send" and event["call"] == "AcceptUpdate"
    )
    stream.events.insert(0, event | {"request": event["request"] | {"session_id": -1}})
    history.__init__(history.run)


def round_export(history: History) -> None:
    history.run.model[COPIES_NAME].view(np.uint32)[:] &= 0xFFFF0000


def add_outage_without_fault(history: History) -> None:
    times = next(iter(history.probe_times.values()))
    times += [times[-1] + 60]


SUM_MUTATIONS = {
    "P1: the ledger lists another update than was sent": partial(set_first_entry, "session_id", -1),
    "P2: an update is in two sessions": resend_without_verdict,
    "P2: an update changed between attempts": lambda history: get_first_update(history).contents.add(
        (b"", 0)
    ),
    "Notices: no holder has expired": list_held_tag,
    "Notices: a hint for another member": send_foreign_hint,
    "P1: an update is held in one zone": keep_one_copy,
    "P3: not the distinct sum": skip_record,
    "P1: done before its update was sent": lambda history: add_answer(history, DONE, -60),
    "P1: a verdict differs from the ledger": lose_accepted_update,
    "P1: the final model differs in record_sum": aggregate_update_twice,
    "P2: a tag is in two accepted updates": accept_tag_twice,
    "P2: accepted after expiry": accept_after_expiry,
    "P2: trained without a lease, or again": train_without_lease,
    "P3: a job never finished": lambda history: history.events["finish"].clear(),
    "P3: finished with an untrained record": lose_accepted_update,
    "P4: an outage despite a majority": add_outage_without_fault,
    "P4: late takeover of a registered tag": ignore_registered_tag,
    "P4: still claimed": keep_claim,
    "P5: a claim vanished": lambda history: add_answer(history, UNCLAIMED, 0.001),
    "P5: contested without a holder": lambda history: add_answer(history, CONTESTED, -60),
    "P5: done reverted": revert_done,
    "P5: lease cut short": accept_after_expiry,
    "P6: two unexpired sessions hold a tag": grant_twice,
}
MEAN_MUTATIONS = {
    "Mean: an outlier is accepted": lambda history: get_first_update(history).submission.update(
        is_outlier=True
    ),
    "Mean: an update's work is not its tokens": partial(set_first_entry, "work", 1),
    "Mean: the quantization error is too large": partial(scale_upload, "deviations", 1.2),
    "Mean: quantization is biased": partial(scale_upload, "copies", 0.997),
    "Mean: quantization errors accumulate": shift_uploads,
    "P1: the final model differs in copies": round_export,
    "P1: the final model differs in record_sum": aggregate_update_twice,
    "P1: a loaded model differs in copies": partial(scale_upload, "copies", 0.5),
    "Mean: a share is out of bounds": partial(set_last_factor, "share", 0.0),
    "Mean: an accepted update is scaled down": partial(set_last_factor, "clip_factor", 0.5),
    "Mean: a round is not the sum of its shares": partial(set_last_factor, "round_progress", 0.0),
    "Mean: a look-ahead passes its round": partial(set_last_factor, "lookahead_factor", 100.0),
    "Mean: an outer learning rate is out of bounds": partial(
        set_last_factor, "outer_step", {"learning_rate": 0.0}
    ),
    "P1: a loaded model differs in weights": change_share,
    "P1: the final model has a buffer outside the members' values": partial(change_model, BUFFER_NAME),
    "P1: the final model is far from the optimum": partial(change_model, WEIGHTS_NAME),
}


def find_violated_rules(run_data: bytes, mutate_history) -> set[str]:
    gc.collect()
    history = History(pickle.loads(run_data))
    mutate_history(history)
    checker = Checker(history)
    checker.run_checks()
    return set(checker.violations)


def main() -> None:
    gc.disable()  # One collection per mutation is much faster than the automatic ones.
    run, missed_count = load_run(Path(sys.argv[1])), 0
    run_data = pickle.dumps(run)
    if rules := find_violated_rules(run_data, lambda _: None):
        sys.exit(f"the run fails without a mutation: {rules}")
    for rule, mutate_history in (MEAN_MUTATIONS if WEIGHTS_NAME in run.model else SUM_MUTATIONS).items():
        is_caught = rule in find_violated_rules(run_data, mutate_history)
        missed_count += not is_caught
        print(f"{'caught' if is_caught else 'MISSED'}: {rule}", flush=True)
    sys.exit(missed_count > 0)


if __name__ == "__main__":
    main()
