"""P8, and what exclusions change in P1, P3 and P5."""

import collections
import math
from collections.abc import Iterator

import numpy as np
from history import (
    DONE,
    DONE_OR_EXCLUDED,
    EXCLUDED,
    Answer,
    Exclusion,
    History,
    Stream,
    Tag,
    Update,
    is_before,
    precedes,
)
from workload import select_excludable_ids


def may_be_excluded(exclusion: Exclusion, start: float, end: float, machine: str) -> bool:
    """Whether `exclusion` may have been in effect at some time from `start` to `end`."""
    return not (
        is_before(end, machine, exclusion.start_time, exclusion.machine)
        or is_before(exclusion.lift_end_time, exclusion.machine, start, machine)
    )


def is_before_lift(time: float, machine: str, exclusion: Exclusion) -> bool:
    return is_before(time, machine, exclusion.lift_start_time, exclusion.machine)


def find_notice_time(tag: Tag, answer: Answer) -> float:
    """Return when the answer "excluded" to the same process ended the wait that began with `answer`."""
    notices = (a for a in tag.answers if a.state == EXCLUDED and a.process == answer.process)
    return min((notice.end for notice in notices if notice.end >= answer.start), default=math.inf)


def list_excluded_intervals(tag: Tag) -> list[tuple[float, float]]:
    """Return the intervals from an exclusion's start to its lift's end, which P4 does not count."""
    return [(exclusion.start_time, exclusion.lift_end_time) for exclusion in tag.exclusions]


def resolve_answers(tag: Tag, update: Update | None, accepted_win: Answer | None) -> Iterator[Answer]:
    """Replace DONE_OR_EXCLUDED with the only valid one of both states. Omit the answer if both are valid."""
    for answer in tag.answers:
        if answer.state != DONE_OR_EXCLUDED:
            yield answer
        elif (update and precedes(accepted_win, answer)) or not any(
            may_be_excluded(exclusion, answer.start, answer.end, answer.machine)
            for exclusion in tag.exclusions
        ):
            yield answer._replace(state=DONE)
        elif not update or is_before(answer.end, answer.machine, update.send_time, accepted_win.machine):
            yield answer._replace(state=EXCLUDED)


def find_tag_errors(tag: Tag, wins: dict[int, Answer]) -> Iterator[tuple[str, Answer | None]]:
    """Yield each broken rule with its answer. `wins` has each session's first win."""
    for answer in tag.answers:
        if answer.state == EXCLUDED and not any(
            may_be_excluded(exclusion, answer.start, answer.end, answer.machine)
            for exclusion in tag.exclusions
        ):
            yield "P5: excluded before an exclusion or after its lift", answer
    for exclusion, replies in tag.exclusions.items():
        for win in wins.values() if replies else ():
            claim_time = tag.claim_times[win.session_id]
            is_later = is_before(replies[0].end, exclusion.machine, claim_time, win.machine)
            if is_later and is_before_lift(win.end, win.machine, exclusion):
                yield "P8: a tag was granted after its exclusion", win
        final_reply = next((reply for reply in replies if reply.state in (EXCLUDED, DONE)), None)
        if exclusion.report and not final_reply:
            yield "P8: reported while a session may hold the tag", None
        if final_reply and final_reply.state == EXCLUDED:
            for answer in tag.answers:
                is_changed = answer.state != EXCLUDED and precedes(final_reply, answer)
                if is_changed and is_before_lift(answer.end, answer.machine, exclusion):
                    yield "P8: an excluded tag changed its state without a lift", answer


class ExcludableRecords:
    """Each submission lists all of its excludable records, so these rules do not depend on a sample."""

    def __init__(self, history: History) -> None:
        self._exclusions = list(history.exclusions.values())
        self._updates = [
            (update.send_time, history.sessions[update.session_id].machine, update.submission)
            for update in map(history.updates.get, history.accepted)
        ]

    def _list_trained_ids(self, is_selected) -> np.ndarray:
        """Return the records of the accepted updates for which `is_selected(send_time, machine)` is true."""
        parts = (submission["excludable_ids"] for *sent, submission in self._updates if is_selected(*sent))
        return np.frombuffer(b"".join(parts), np.uint64)

    def list_untrained_ids(self) -> np.ndarray:
        """Return the records that are in some exclusion list, and in no accepted update."""
        listed_ids = np.concatenate([np.zeros(0, np.uint64), *(e.record_ids for e in self._exclusions)])
        return np.setdiff1d(listed_ids, self._list_trained_ids(lambda *_: True))

    def list_skipped_ids(self, record_ids: np.ndarray, stream: Stream, finish_time: float) -> np.ndarray:
        """Return the excludable `record_ids` that were neither trained nor excluded when the client ended.

        It ended between its last verdict, claim or registration and `finish_time`.
        """
        active_time = max(
            event["time"]
            for index, event in enumerate(stream.events)
            if index == 0
            or event["event"] == "verdict"
            or (event["event"] == "send" and event["call"] in ("ClaimTags", "RegisterTags"))
        )
        settled_ids = [
            self._list_trained_ids(lambda *sent: not is_before(finish_time, stream.machine, *sent)),
            *(
                exclusion.record_ids
                for exclusion in self._exclusions
                if may_be_excluded(exclusion, active_time, finish_time, stream.machine)
            ),
        ]
        return np.setdiff1d(select_excludable_ids(record_ids), np.concatenate(settled_ids))

    def find_report_errors(
        self, exclusion: Exclusion, figures: collections.Counter
    ) -> Iterator[tuple[str, np.ndarray]]:
        """Yield each rule that `exclusion.report` breaks, with the records. Add the counts to `figures`."""
        report, machine = exclusion.report, exclusion.machine
        trained_ids = exclusion.record_ids[report["already_trained_indexes"]]
        excluded_ids = np.setdiff1d(exclusion.record_ids, trained_ids)
        counts = report["excluded_record_count"], report["already_trained_record_count"]
        if counts != (len(excluded_ids), len(trained_ids)):
            yield "P8: a report's counts differ from its list", exclusion.record_ids
        earlier_ids = self._list_trained_ids(lambda *sent: not is_before(report["time"], machine, *sent))
        if len(record_ids := np.setdiff1d(trained_ids, earlier_ids)):
            yield "P8: reported as trained, but in no earlier update", record_ids
        unlifted_ids = self._list_trained_ids(lambda *sent: is_before_lift(*sent, exclusion))
        if len(record_ids := np.intersect1d(excluded_ids, unlifted_ids)):
            yield "P8: an excluded record is in an accepted update", record_ids
        lifted_ids = self._list_trained_ids(lambda *sent: not is_before_lift(*sent, exclusion))
        figures["records reported as excluded"] += len(excluded_ids)
        figures["of those, trained after a lift"] += int(np.isin(excluded_ids, lifted_ids).sum())
        figures["records reported as already trained"] += len(trained_ids)
