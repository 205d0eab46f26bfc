"""Shows that check.py can fail: `check_mutations.py RUN_DIRECTORY` of a run that passes.

Each mutation edits the loaded history as one bug in the service would, and must trigger its rule.
Each harmless edit is a rare but correct behavior, and must not trigger its rule.
"""

import gc
import hashlib
import math
import pickle
import sys
from functools import partial
from pathlib import Path

import numpy as np
from check import Checker
from history import (
    CONTESTED,
    DONE,
    DONE_OR_EXCLUDED,
    EXCLUDED,
    NOT_DONE,
    UNCLAIMED,
    WON,
    Answer,
    Exclusion,
    History,
    Session,
    Stream,
    Tag,
    Update,
    load_run,
)
from model_rules import compute_root_mean_square
from workload import BUFFER_NAME, COPIES_NAME, TENSOR_NAME, WEIGHT_COUNT, WEIGHTS_NAME, format_text


def find_win(history: History) -> tuple[Tag, Answer]:
    """Return a tag that only one session ever won and that nobody excluded, and that answer."""
    for tag in history.tags.values():
        wins = [answer for answer in tag.answers if answer.state == WON]
        is_single = len(wins) == 1 and len(tag.claim_times) == 1 and not tag.exclusions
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


def ignore_contested_tag(history: History) -> None:
    tag, win = find_win(history)
    ignore_registered_tag(history)
    late_win = win._replace(start=win.end + 5000, end=win.end + 5000, session_id=-2)
    tag.answers[1:] = [win._replace(state=CONTESTED, session_id=-2), late_win]


def lose_saved_tag(history: History) -> None:
    for tag in history.tags.values():
        tag.answers[:] = [a._replace(ledger_position=2**62) if a.state == WON else a for a in tag.answers]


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


def find_exclusion(history: History) -> tuple[Tag, Exclusion, Answer]:
    """Return a tag that was reported as excluded and never lifted, its exclusion, and that answer."""
    return next(
        (tag, exclusion, replies[-1])
        for tag in history.tags.values()
        for exclusion, replies in tag.exclusions.items()
        if exclusion.report and exclusion.lift_start_time == math.inf and replies[-1].state == EXCLUDED
    )


def change_excluded_tag(state: int, history: History) -> None:
    tag, _, reply = find_exclusion(history)
    answer = reply._replace(state=state, start=reply.end + 1, end=reply.end + 1, session_id=-1)
    history.sessions[-1] = Session(job="text-rival", confirmations=[(0.0, 0.0)])
    tag.answers.append(answer)
    tag.claim_times[-1] = answer.start


def report_claimed_tag(history: History) -> None:
    tag, exclusion, reply = find_exclusion(history)
    tag.exclusions[exclusion] = [reply._replace(state=CONTESTED)]


def ignore_lift(state: int, history: History) -> None:
    tag, _, reply = find_exclusion(history)
    for exclusion in tag.exclusions:
        exclusion.lift_start_time = exclusion.lift_end_time = reply.end + 5000
    tag.answers.append(reply._replace(state=state, start=reply.end + 5001, end=reply.end + 5001))


def end_claim_by_exclusion(history: History) -> None:
    tag, win = find_win(history)
    add_answer(history, EXCLUDED, 0.001)
    tag.exclusions[Exclusion(win.machine, np.zeros(0, np.uint64), win.end)] = []


def keep_excluded_claim(history: History) -> None:
    tag, win = find_win(history)
    keep_claim(history)
    tag.exclusions[Exclusion(win.machine, np.zeros(0, np.uint64), win.end)] = tag.answers[-1:]


def ignore_lifted_tag(history: History) -> None:
    """An exclusion that was lifted before the wait began must not excuse a late takeover."""
    tag, win = find_win(history)
    ignore_registered_tag(history)
    tag.exclusions[Exclusion(win.machine, np.zeros(0, np.uint64), 0.0, None, 1.0, 2.0)] = []


def ignore_tag_after_lift(history: History) -> None:
    """An exclusion during the wait excuses only the time until its lift."""
    tag, win = find_win(history)
    ignore_contested_tag(history)
    exclusion = Exclusion(win.machine, np.zeros(0, np.uint64), win.end + 1, None, win.end + 2, win.end + 3)
    tag.exclusions[exclusion] = []


def add_outage_during_other_fault(history: History) -> None:
    """A fault that leaves the ledger its majority does not excuse an outage of the ledger."""
    times = next(times for (_, group), times in history.probe_times.items() if group == "ledger")
    history.run.majority_faults.append((times[-1], times[-1] + 60, ["shard-0"]))
    times += [times[-1] + 60]


def find_excluded_index(history: History) -> tuple[Exclusion, int]:
    _, exclusion, _ = find_exclusion(history)
    indexes = set(range(len(exclusion.record_ids))) - set(exclusion.report["already_trained_indexes"])
    return exclusion, min(indexes)


def train_excluded_record(history: History) -> None:
    exclusion, index = find_excluded_index(history)
    update = history.updates[next(reversed(history.accepted))]
    update.submission["excludable_ids"] += exclusion.record_ids[index].tobytes()


def report_excluded_record_as_trained(history: History) -> None:
    exclusion, index = find_excluded_index(history)
    exclusion.report["already_trained_indexes"].append(index)


def skip_lifted_records(history: History) -> None:
    """The largest update's records were instead excluded and lifted before the run, and never trained."""
    submission = max(
        (history.updates[i].submission for i in history.accepted), key=lambda s: len(s["excludable_ids"])
    )
    record_ids = np.frombuffer(submission["excludable_ids"], np.uint64)
    history.exclusions["lifted"] = Exclusion("", record_ids, 0.0, None, 1.0, 2.0)
    submission["excludable_ids"] = b""


def send_unkeyed_hash(history: History) -> None:
    history.tags[hashlib.sha256(format_text(0).encode()).digest()[:16]] = Tag()


def reuse_rotation_seed(history: History) -> None:
    history.updates[next(reversed(history.accepted))].upload["seed"] = get_first_update(history).upload[
        "seed"
    ]


def add_orthogonal_error(max_error: float, history: History) -> None:
    """Change the first upload by up to `max_error` of its delta's root mean square, but not its scale."""
    update = get_first_update(history)
    delta = np.frombuffer(update.submission["weight_delta"], np.float32)
    errors = delta[::-1] * np.repeat([1, -1], WEIGHT_COUNT // 2)
    errors *= max_error * compute_root_mean_square(delta) / np.abs(errors).max()
    copies = np.frombuffer(update.upload["copies"], np.float32).reshape(-1, WEIGHT_COUNT)
    update.upload["copies"] = (copies + errors).astype(np.float32).tobytes()


def rebase_first_update(history: History, max_error: float = 0, scale: float = 1) -> None:
    """Rebase it on a copy of the initial model. Its upload becomes its delta, with the given errors."""
    versions, update = history.run.ledger["versions"], get_first_update(history)
    set_first_entry("rebased_version", len(versions), history)
    versions.append({"last_update_number": 0, "slices": [[True] * 6]})  # It has a BF16 copy.
    delta = update.submission["weight_delta"]
    update.upload["copies"] = delta * (len(update.upload["copies"]) // len(delta))
    scale_upload("copies", scale, history)
    add_orthogonal_error(max_error, history)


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
    "P1: saved but not done": lose_saved_tag,
    "P1: a verdict differs from the ledger": lose_accepted_update,
    "P1: the final model differs in record_sum": aggregate_update_twice,
    "P2: a tag is in two accepted updates": accept_tag_twice,
    "P2: accepted after expiry": accept_after_expiry,
    "P2: trained without a lease, or again": train_without_lease,
    "P3: a job never finished": lambda history: history.events["finish"].clear(),
    "P3: finished with an untrained record": lose_accepted_update,
    "P4: an outage despite a majority": add_outage_without_fault,
    "P4: late takeover of a registered tag": ignore_registered_tag,
    "P4: late takeover": ignore_contested_tag,
    "P4: still claimed": keep_claim,
    "P5: a claim vanished": lambda history: add_answer(history, UNCLAIMED, 0.001),
    "P5: contested without a holder": lambda history: add_answer(history, CONTESTED, -60),
    "P5: done reverted": revert_done,
    "P5: lease cut short": accept_after_expiry,
    "P6: two unexpired sessions hold a tag": grant_twice,
    "P7: a tag is an unkeyed hash": send_unkeyed_hash,
}
EXCLUSION_MUTATIONS = {
    "P1: done before its update was sent": partial(ignore_lift, DONE_OR_EXCLUDED),
    "P3: finished with a record that is neither trained nor excluded": skip_lifted_records,
    "P3: not the distinct sum": lambda history: history.exclusions.clear(),
    "P4: an outage despite a majority": add_outage_during_other_fault,
    "P4: late takeover": ignore_tag_after_lift,
    "P4: late takeover of a registered tag": ignore_lifted_tag,
    "P4: still claimed": keep_excluded_claim,
    "P5: a claim vanished": end_claim_by_exclusion,
    "P5: excluded before an exclusion or after its lift": partial(ignore_lift, EXCLUDED),
    "P8: a report's counts differ from its list": report_excluded_record_as_trained,
    "P8: a tag was granted after its exclusion": partial(change_excluded_tag, WON),
    "P8: an excluded record is in an accepted update": train_excluded_record,
    "P8: an excluded tag changed its state without a lift": partial(change_excluded_tag, UNCLAIMED),
    "P8: reported as trained, but in no earlier update": report_excluded_record_as_trained,
    "P8: reported while a session may hold the tag": report_claimed_tag,
}
MEAN_MUTATIONS = {
    "Mean: an outlier is accepted": lambda history: get_first_update(history).submission.update(
        is_outlier=True
    ),
    "Mean: an update's work is not its tokens": partial(set_first_entry, "work", 1),
    "Mean: the quantization error is too large": partial(scale_upload, "deviations", 1.2),
    "Mean: quantization is biased": partial(scale_upload, "copies", 0.997),
    "Mean: quantization errors accumulate": shift_uploads,
    "Mean: an upload is not the encoding of its delta": partial(add_orthogonal_error, 0.003),
    "Mean: two uploads share a rotation seed": reuse_rotation_seed,
    "Mean: a rebased upload is not the delta minus the model's change": partial(
        rebase_first_update, max_error=0.09
    ),
    "Mean: a rebased upload is biased": partial(rebase_first_update, scale=0.985),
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
HARMLESS_MEAN_EDITS = {
    "Mean: a rebased upload is not the delta minus the model's change": partial(
        rebase_first_update, max_error=0.058
    ),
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
    is_mean = WEIGHTS_NAME in run.model
    for rule, edit_history in HARMLESS_MEAN_EDITS.items() if is_mean else ():
        if rule in find_violated_rules(run_data, edit_history):
            sys.exit(f"a harmless edit triggers {rule=}")
    mutations = MEAN_MUTATIONS.items() if is_mean else [*SUM_MUTATIONS.items(), *EXCLUSION_MUTATIONS.items()]
    for rule, mutate_history in mutations:
        is_caught = rule in find_violated_rules(run_data, mutate_history)
        missed_count += not is_caught
        print(f"{'caught' if is_caught else 'MISSED'}: {rule}", flush=True)
    sys.exit(missed_count > 0)


if __name__ == "__main__":
    main()
