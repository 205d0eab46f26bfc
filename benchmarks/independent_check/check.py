"""Checks a recorded run against docs/guarantees.md: `check.py RUN_DIRECTORY`. Exits 1 on a violation.

It shares no code with the product's own history checker.
"""

import base64
import collections
import functools
import gc
import hashlib
import itertools
import math
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from exclusion_rules import (
    ExcludableRecords,
    find_notice_time,
    find_tag_errors,
    list_excluded_intervals,
    resolve_answers,
)
from history import (
    CLOCK_TOLERANCE_SECONDS,
    CONTESTED,
    DONE,
    EXCLUDED,
    NOT_DONE,
    UNCLAIMED,
    WON,
    Answer,
    History,
    Session,
    Tag,
    is_before,
    load_run,
    precedes,
)
from model_rules import (
    compute_difference_tolerances,
    compute_expected_models,
    find_model_errors,
    find_upload_errors,
    find_weight_errors,
)
from scan_for_leaks import HASH_NAMES
from workload import (
    COPIES_NAME,
    TENSOR_LENGTH,
    compute_delta,
    format_text,
    sample_record_ids,
    summarize_copies,
)

TAKEOVER_SECONDS = 30.0
OUTAGE_SECONDS = 1.5  # A longer gap between a group's answers to the probe is an outage.
RATE_WINDOW_SECONDS = 30
STALL_SECONDS = 3.0  # The limit for the failure of one server.


def get_slot(job_name: str) -> str:
    """All jobs of one slot run as one member."""
    return job_name.split("-")[1]


def split_fingerprints(data: bytes) -> list[bytes]:
    return [data[offset : offset + 4] for offset in range(0, len(data), 4)]


def get_last_live_time(session: Session, start_time: float) -> float:
    """Return until when the client has certainly been running and renewing since `start_time`."""
    pause_times = [max(pause_time, start_time) for pause_time in session.pause_times]
    return min(max(session.confirmations)[1] + session.lease_seconds / 5, session.close_time, *pause_times)


def list_majority_faults(history: History, shard: int | str) -> list[tuple[float, float]]:
    """Return the intervals in which `shard`, a number or "ledger", may have lacked a majority."""
    group = shard if shard == "ledger" else f"shard-{shard}"
    return [fault[:2] for fault in history.run.majority_faults if len(fault) == 2 or group in fault[2]]


class Checker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.violations = collections.defaultdict(list)  # "Promise: rule" -> details.
        self.figures = collections.Counter()
        self.takeover_delays = {"contested": [], "registered": []}  # By how the client waited.
        self.outages = {
            key: [(start, end) for start, end in itertools.pairwise(times) if end - start > OUTAGE_SECONDS]
            for key, times in history.probe_times.items()
        }
        self._excused_outages = {
            key: intersect_intervals(outages, list_majority_faults(history, key[1]))
            for key, outages in self.outages.items()
        }
        self._excludable_records = ExcludableRecords(history)
        self._tags_by_offset = {}
        self._sessions_by_process = collections.defaultdict(list)
        for session in history.sessions.values():
            self._sessions_by_process[session.job, session.pid].append(session)
        self._accepted_ranges = collections.defaultdict(list)
        for update_id in history.accepted:
            update = history.updates[update_id]
            for shard, ranges in update.ranges.items():
                self._accepted_ranges[update.session_id, shard] += [(*pair, update_id) for pair in ranges]

    def run_checks(self) -> None:
        self._check_verdicts()
        self._check_models()
        self._check_records()
        self._check_exclusions()
        self._check_sessions()
        self._check_notices()
        self._check_holders()
        self._check_rejoins()
        self._check_outages()
        for tag_bytes, tag in self.history.tags.items():
            self._check_tag(tag_bytes.hex(), tag)

    def _require(self, condition, rule: str, *details) -> None:
        if not condition:
            self.violations[rule].append(details)

    def _check_outages(self) -> None:
        """Such an outage breaks P4 whether or not a sampled tag is waiting."""
        for key, outages in self.outages.items():
            for start, end in outages:
                seconds = self._count_available_seconds(*key, start, end)
                self._require(seconds <= TAKEOVER_SECONDS, "P4: an outage despite a majority", key, seconds)

    def _check_verdicts(self) -> None:
        history = self.history
        numbers = [update["update_number"] for update in history.accepted.values()]
        self._require(numbers == list(range(1, len(numbers) + 1)), "P1: update numbers have a gap")
        for update_id, update in history.updates.items():
            entry = history.accepted.get(update_id)
            expected_number = entry["update_number"] if entry else 0
            self._require(not update.lacks_rejection, "P2: an update is in two sessions", update_id)
            self._require(len(update.contents) <= 1, "P2: an update changed between attempts", update_id)
            self.figures["refused outliers"] += (update.result or {}).get("rejection") == "outlier"
            for verdict in filter(None, [*update.verdicts, update.result]):
                is_equal = (verdict["accepted"], verdict["update_number"]) == (bool(entry), expected_number)
                self._require(is_equal, "P1: a verdict differs from the ledger", update_id, verdict)
            self.figures["accepted updates" if entry else "updates not accepted"] += 1
            for verdict in update.verdicts if entry and entry["weight"] else ():
                is_equal = verdict["share"] in (entry["weight"]["share"], entry["weight"]["nominal_share"])
                self._require(is_equal, "Mean: a verdict's share differs from the ledger", update_id)
            if entry:
                self.figures["accepted updates whose client never learned it"] += update.result is None
                session = history.sessions[update.session_id]
                self._require(update.send_time < session.ended_time, "P2: accepted after expiry", update_id)
                count = sum(stop - start for ranges in update.ranges.values() for start, stop in ranges)
                is_equal = count == entry["record_count"] == self._get_delta(update_id)[0]
                self._require(is_equal, "P1: trained and accepted record counts differ", update_id)
                self._check_entry(update_id, entry)

    def _check_entry(self, update_id: str, entry: dict) -> None:
        update = self.history.updates[update_id]
        is_equal = (
            (base64.b64decode(entry["digest"]), entry["base_version"]) in update.contents
            and entry["base_version"] == update.submission["base_version"]
            and entry["session_id"] == update.session_id
        )
        self._require(is_equal, "P1: the ledger lists another update than was sent", update_id)
        self._require(not update.submission["is_outlier"], "Mean: an outlier is accepted", update_id)
        is_recovered = update.submission["first_session_id"] != update.session_id
        self.figures["accepted updates of tasks that outlived a session"] += is_recovered

    def _get_delta(self, update_id: str) -> np.ndarray:
        submission = self.history.updates[update_id].submission
        return np.frombuffer(submission["delta"] if submission else bytes(8 * TENSOR_LENGTH), np.int64)

    def _check_models(self) -> None:
        history, versions = self.history, self.history.run.ledger["versions"]
        for error, update_id in itertools.chain(find_weight_errors(history), find_upload_errors(history)):
            self._require(False, f"Mean: {error}", update_id)
        expected_models = compute_expected_models(history)
        final_model = {
            name: summarize_copies(values).ravel() if name == COPIES_NAME else values
            for name, values in history.run.model.items()
        }
        for error in find_model_errors(final_model, expected_models[-1], is_final=True):
            self._require(False, f"P1: the final model {error}")
        tolerances = compute_difference_tolerances(history, expected_models)
        for _, event in history.events["model"]:
            tolerance = tolerances[event["version"]]
            update_count = min(versions[event["version"]]["last_update_number"], len(history.accepted))
            model = {
                name: np.frombuffer(data, history.run.model[name].dtype)
                for name, data in event["tensors"].items()
            }
            for error in find_model_errors(model, expected_models[update_count], False, tolerance):
                self._require(False, f"P1: a loaded model {error}", event["version"])
            self.figures["loaded models"] += 1
        points = []
        for start, end, _, model in history.version_reads:
            points += [(start - CLOCK_TOLERANCE_SECONDS, 0, model["version"]), (end, 1, model["version"])]
        newest_version = 0
        for _, is_end, version in sorted(points):
            if is_end:
                newest_version = max(newest_version, version)
            else:
                # No violation: a deposed leader may give a member any published version.
                self.figures["stale model version reads"] += version < newest_version
        self._require(history.run.audit["findings"] == [], "Audit: findings", history.run.audit["findings"])

    def _check_records(self) -> None:
        history = self.history
        finished_jobs = {stream.job for stream, _ in history.events["finish"]}
        self._require(history.jobs, "P3: the history has no job")
        for job in history.jobs:
            self._require(job.name in finished_jobs, "P3: a job never finished", job.name)
        killed_processes = {(event["job"], event["pid"]) for _, event in history.events["kill"]}
        for _, event in history.events["exit"]:
            is_killed = event["exit_code"] == -9 and (event["job"], event["pid"]) in killed_processes
            self._require(event["exit_code"] == 0 or is_killed, "P3: a client failed", event)
        updates_by_record = {}
        for update_id in history.accepted:
            for record_id in (history.updates[update_id].submission or {}).get("record_ids", []):
                self._require(record_id not in updates_by_record, "P2: a record is accepted twice", record_id)
                updates_by_record[record_id] = history.updates[update_id]
        finish_times = {stream.job: (stream, event["time"]) for stream, event in history.events["finish"]}
        corpora, text_ids = [], set()
        for job in history.jobs:
            corpora.append(job.generate_record_ids())
            stream, finish_time = finish_times.get(job.name, (None, math.inf))
            for record_id in sample_record_ids(corpora[-1], job.kind) if stream else []:
                update = updates_by_record.get(record_id)
                is_trained = update and not is_before(
                    finish_time, stream.machine, update.send_time, history.sessions[update.session_id].machine
                )
                self._require(is_trained, "P3: finished with an untrained record", job.name, record_id)
                if job.kind == "text":
                    text_ids.add(record_id)
            if stream:
                skipped_ids = self._excludable_records.list_skipped_ids(corpora[-1], stream, finish_time)
                self._require(
                    not len(skipped_ids),
                    "P3: finished with a record that is neither trained nor excluded",
                    job.name,
                    skipped_ids,
                )
        record_ids = np.concatenate(corpora)
        record_ids.sort()
        distinct_ids = record_ids[np.append(True, record_ids[1:] != record_ids[:-1])]
        distinct_ids = np.setdiff1d(
            distinct_ids, self._excludable_records.list_untrained_ids(), assume_unique=True
        )
        expected_model = sum(map(compute_delta, np.array_split(distinct_ids, 256)))
        trained_sum = sum(map(self._get_delta, history.accepted))
        counts = trained_sum[0], len(distinct_ids), history.run.audit["done_tag_count"]
        self._require((trained_sum == expected_model).all(), "P3: not the distinct sum", counts)
        self._require(counts[1] == counts[2], "P3: done tags and distinct records differ", counts)
        self.figures["record occurrences"] = len(record_ids)
        self.figures["distinct records, without the excluded ones"] = len(distinct_ids)
        self.figures["distinct records from raw text"] = int((distinct_ids < 1 << 50).sum())
        self._check_retraining(updates_by_record)
        for text in (format_text(record_id).encode() for record_id in text_ids):
            for name in HASH_NAMES:
                prefix = hashlib.new(name, text).digest()[:16]
                self._require(prefix not in history.tags, "P7: a tag is an unkeyed hash", name)
        for stream, event in history.events["leak"]:
            self._require(False, "P7: a request contains a record or an unkeyed hash", stream.job, event)

    def _check_exclusions(self) -> None:
        history = self.history
        self._require(not history.unrequested_excluded_answers, "P1: excluded without report_exclusions")
        for name, exclusion in history.exclusions.items():
            self.figures[f"{'reported' if exclusion.report else 'interrupted'} exclusion lists"] += 1
            if exclusion.report:
                for rule, record_ids in self._excludable_records.find_report_errors(exclusion, self.figures):
                    self._require(False, rule, name, record_ids[:5])

    def _check_retraining(self, updates_by_record: dict) -> None:
        """Each pause allows one batch."""
        for session_id, session in self.history.sessions.items():
            stale_batch_count = 0
            for batch in session.batches:
                is_leased = any(
                    end <= batch["time"] <= start + session.lease_seconds + CLOCK_TOLERANCE_SECONDS
                    for start, end in session.confirmations
                )
                updates = filter(None, map(updates_by_record.get, batch["record_ids"]))
                is_done = any(u.send_time + CLOCK_TOLERANCE_SECONDS < batch["time"] for u in updates)
                stale_batch_count += is_done or not is_leased
            self.figures["training batches"] += len(session.batches)
            is_allowed = stale_batch_count <= len(session.pause_times)
            self._require(is_allowed, "P2: trained without a lease, or again", session_id, stale_batch_count)

    def _check_holders(self) -> None:
        zones = self.history.run.ledger["zones"]
        for update_id, entry in self.history.accepted.items():
            zone_count = len({zones[name] for name in entry["receipt_stores"]})
            self._require(
                zone_count >= 2, "P1: an update is held in one zone", update_id, entry["receipt_stores"]
            )
            self._require(not entry["is_lost"], "P1: an update is lost", update_id)

    def _check_rejoins(self) -> None:
        """Only a figure: a client that has just finished may not have saved its last answers."""
        finished_processes = collections.defaultdict(list)
        for stream, _ in sorted(self.history.events["finish"], key=lambda pair: pair[1]["time"]):
            finished_processes[stream.job].append((stream.job, stream.pid))
        for job in self.history.jobs:
            for process in finished_processes[job.name][1:]:
                self.figures["records of members that rejoined"] += len(job.generate_record_ids())
                self.figures["tags that those sent again"] += self.history.asked_counts[process]

    def _check_sessions(self) -> None:
        for call, error in self.history.error_counts:
            self._require(error != "HistoryLostError", "P1: the cluster has lost history", call)
        self._require(not self.history.unrequested_unread_answers, "P5: unread without skip_disk_reads")
        for session_id, session in self.history.sessions.items():
            self._require(session.ended_time >= session.earliest_expiry, "P5: lease cut short", session_id)
            if session.ended_time < session.close_time:
                self.figures[f"leases lost by {'paused' if session.pause_times else 'running'} clients"] += 1

    def _check_notices(self) -> None:
        history = self.history
        holders_by_fingerprint, slots_by_fingerprint = (collections.defaultdict(set) for _ in range(2))
        for tag_bytes, tag in history.tags.items():
            holders_by_fingerprint[tag_bytes[:4]].update(tag.claim_times)
        for tag_bytes, jobs in history.registering_jobs.items():
            slots_by_fingerprint[tag_bytes[:4]].update(map(get_slot, jobs))
        for stream, end, positions, notices in history.notices:
            for shard, position, fingerprints in notices["freed_tags"]:
                self._require(position >= positions[shard], "Notices: position fell", stream.job, shard)
                for fingerprint in split_fingerprints(fingerprints):
                    can_be_freed = any(
                        not is_before(end, stream.machine, holder.earliest_expiry, holder.machine)
                        for holder in map(history.sessions.get, holders_by_fingerprint[fingerprint])
                    )
                    self._require(can_be_freed, "Notices: no holder has expired", fingerprint.hex(), end)
                    self.figures["sampled fingerprints of freed tags"] += 1
            for fingerprint in split_fingerprints(notices["shared_fingerprints"]):
                is_own = get_slot(stream.job) in slots_by_fingerprint[fingerprint]
                self._require(is_own, "Notices: a hint for another member", stream.job, fingerprint.hex())
                self.figures["sampled sharing hints"] += 1

    def _check_tag(self, name: str, tag: Tag) -> None:
        history = self.history
        self.figures["sampled tags"] += 1
        self.figures["sampled tag answers"] += len(tag.answers)
        wins = {}
        for answer in sorted((a for a in tag.answers if a.state == WON), key=lambda a: a.end):
            first_win = wins.setdefault(answer.session_id, answer)
            owner = self._tags_by_offset.setdefault((answer.session_id, tag.shard, answer.offset), name)
            self._require(first_win.offset == answer.offset and owner == name, "P2: offsets differ", name)
        update_ids = [
            update_id
            for win in wins.values()
            for start, stop, update_id in self._accepted_ranges.get((win.session_id, tag.shard), ())
            if start <= win.offset < stop
        ]
        self._require(len(update_ids) <= 1, "P2: a tag is in two accepted updates", name, update_ids)
        self._require(update_ids or tag.exclusions, "P3: a tag is in no accepted update", name)
        update = history.updates[update_ids[0]] if update_ids else None
        tag.answers = list(resolve_answers(tag, update, update and wins[update.session_id]))
        for rule, answer in find_tag_errors(tag, wins):
            self._require(False, rule, name, answer)
        self.figures["sampled excluded answers"] += sum(answer.state == EXCLUDED for answer in tag.answers)
        self.figures["sampled tags that were excluded during a claim"] += any(
            replies and replies[0].state == CONTESTED for replies in tag.exclusions.values()
        )

        def can_be_released(session_id: int, answer: Answer) -> bool:
            session = history.sessions[session_id]
            is_accepted = update is not None and update.session_id == session_id
            return not is_accepted and not is_before(
                answer.end, answer.machine, session.earliest_expiry, session.machine
            )

        for first, second in itertools.combinations(wins.values(), 2):
            is_ordered = can_be_released(first.session_id, second) or (
                can_be_released(second.session_id, first) and not precedes(first, second)
            )
            self._require(is_ordered, "P6: two unexpired sessions hold a tag", name, first, second)
        self.figures["sampled tags won by several sessions"] += len(wins) > 1
        first_done = min((a for a in tag.answers if a.state == DONE), key=lambda a: a.end, default=None)
        if first_done:
            is_justified = update is not None and not is_before(
                first_done.end, first_done.machine, update.send_time, wins[update.session_id].machine
            )
            self._require(is_justified, "P1: done before its update was sent", name, first_done)
        position = min((v["ledger_position"] for v in update.verdicts), default=0) if update else 0
        contested = [answer for answer in tag.answers if answer.state == CONTESTED]
        for answer in tag.answers:
            if answer.state != DONE:
                self._require(not (first_done and precedes(first_done, answer)), "P5: done reverted", name)
                self._require(not 0 < position <= answer.ledger_position, "P1: saved but not done", name)
            if answer.state in (UNCLAIMED, EXCLUDED):
                for win in wins.values():
                    is_valid = not precedes(win, answer) or can_be_released(win.session_id, answer)
                    self._require(is_valid, "P5: a claim vanished", name, win, answer)
                if any(precedes(earlier, answer) for earlier in contested):
                    is_valid = any(can_be_released(holder, answer) for holder in tag.claim_times)
                    self._require(is_valid, "P5: a contested tag became unclaimed", name, answer)

        @functools.cache
        def list_releases(session_id: int) -> list[Answer]:
            """Each machine's first answer which proves that the session's claim has ended."""
            releases = (
                other
                for other in (tag.answers if session_id in wins else ())
                if other.state in (UNCLAIMED, WON, DONE, EXCLUDED)
                and other.session_id != session_id
                and precedes(wins[session_id], other)
            )
            return list({a.machine: a for a in sorted(releases, key=lambda a: -a.end)}.values())

        for answer in contested:
            self._check_contested_answer(name, tag, wins, answer, list_releases)
        for win in wins.values():
            if update is None or update.session_id != win.session_id:
                self._check_registered_waiters(name, tag, wins, win)

    def _check_registered_waiters(self, name: str, tag: Tag, wins: dict, lost_win: Answer) -> None:
        """P4 for the other members that registered the tag before the session of `lost_win` expired."""
        holder = self.history.sessions[lost_win.session_id]
        renewal_time = max(end for _, end in holder.confirmations)
        # A paused client reads its answer late, but the grant precedes the expiry.
        grant_time = min(lost_win.end, holder.earliest_expiry)
        # A claim without an answer may have won.
        takeover_time = min(
            [win.end for win in wins.values() if win is not lost_win and win.end > grant_time]
            + [t for claimant, t in tag.claim_times.items() if claimant not in wins and t > lost_win.start],
            default=math.inf,
        )
        for answer in tag.answers:
            if (
                answer.state != NOT_DONE
                or get_slot(answer.process[0]) == get_slot(holder.job)
                or not is_before(answer.end, answer.machine, holder.earliest_expiry, holder.machine)
            ):
                continue
            for waiter in self._sessions_by_process[answer.process]:
                start_time = max(answer.end, grant_time, min(waiter.confirmations)[1])
                stop_time = min(
                    takeover_time, get_last_live_time(waiter, start_time), find_notice_time(tag, answer)
                )
                delay_seconds = self._compute_delay(waiter, tag, renewal_time, start_time, stop_time)
                is_in_time = delay_seconds <= TAKEOVER_SECONDS
                self._require(is_in_time, "P4: late takeover of a registered tag", name, delay_seconds)
                if start_time < stop_time == takeover_time:
                    self.takeover_delays["registered"].append(max(delay_seconds, 0.0))

    def _check_contested_answer(self, name: str, tag: Tag, wins: dict, answer: Answer, list_releases) -> None:
        sessions = self.history.sessions
        holders = [
            holder
            for holder, claim_time in tag.claim_times.items()
            if holder != answer.session_id
            and not is_before(answer.end, answer.machine, claim_time, sessions[holder].machine)
            and not any(precedes(release, answer) for release in list_releases(holder))
        ]
        self._require(holders, "P5: contested without a holder", name, answer)
        self.figures["sampled contested answers"] += 1
        if not holders:
            return
        # The lease runs from the last confirmation, and only while the service is available.
        renewal_time = max(end for holder in holders for _, end in sessions[holder].confirmations)
        lease_seconds = sessions[holders[0]].lease_seconds
        age_seconds = self._count_available_seconds(answer.machine, tag.shard, renewal_time, answer.start)
        self._require(age_seconds <= lease_seconds + TAKEOVER_SECONDS, "P4: still claimed", name, answer)
        successors = [win for win in wins.values() if win.end > answer.end and win.session_id not in holders]
        if answer.session_id and successors:
            waiter = sessions[answer.session_id]
            stop_time = min(
                successors[0].end, get_last_live_time(waiter, answer.end), find_notice_time(tag, answer)
            )
            delay_seconds = self._compute_delay(waiter, tag, renewal_time, answer.end, stop_time)
            self._require(delay_seconds <= TAKEOVER_SECONDS, "P4: late takeover", name, delay_seconds)
            if stop_time == successors[0].end:
                self.takeover_delays["contested"].append(max(delay_seconds, 0.0))

    def _compute_delay(
        self, waiter: Session, tag: Tag, renewal_time: float, start_time: float, stop_time: float
    ) -> float:
        """Return the available, unexcluded seconds of a wait after the lease from `renewal_time`."""
        # An outage extends the lease. An exclusion does not, so only its part after the expiry is subtracted.
        expiry_time = renewal_time + waiter.lease_seconds
        for begin, stop in self._list_excused_outages(waiter.machine, tag.shard):
            if begin < expiry_time:
                expiry_time += max(0.0, stop - max(begin, renewal_time))
        return self._count_available_seconds(
            waiter.machine, tag.shard, max(start_time, expiry_time), stop_time, list_excluded_intervals(tag)
        )

    def _list_excused_outages(self, machine: str, shard: int | str) -> list[tuple[float, float]]:
        """Return the sorted, disjoint outages of `shard` and of the ledger."""
        excused = self._excused_outages
        return merge_intervals(excused.get((machine, shard), []) + excused.get((machine, "ledger"), []))

    def _count_available_seconds(
        self,
        machine: str,
        shard: int | str,
        start: float,
        end: float,
        excluded_intervals: Sequence[tuple[float, float]] = (),
    ) -> float:
        outages = [*self._list_excused_outages(machine, shard), *excluded_intervals]
        return (end - start) - sum(
            max(0.0, min(end, stop) - max(start, begin)) for begin, stop in merge_intervals(outages)
        )


def intersect_intervals(
    first: list[tuple[float, float]], second: list[tuple[float, float]]
) -> list[tuple[float, float]]:
    overlaps = ((max(a[0], b[0]), min(a[1], b[1])) for a, b in itertools.product(first, second))
    return [(start, end) for start, end in overlaps if start < end]


def merge_intervals(intervals: list[tuple[float, float]]) -> list[tuple[float, float]]:
    merged = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        else:
            merged.append((start, end))
    return merged


def print_quantiles(name: str, durations: list[float]) -> None:
    if durations:
        quantiles = np.quantile(durations, [0.5, 0.99, 1]).round(2)
        print(f"{name}: {len(durations):,}; median, p99, maximum seconds: {quantiles}")


def print_report(checker: Checker) -> None:
    def format_time(seconds: float) -> str:
        return time.strftime("%H:%M:%S", time.gmtime(seconds))

    history = checker.history
    counts = {f"{name} events": len(history.events[name]) for name in ("job", "kill", "pause", "lift")}
    for name, count in (
        counts | {"sessions": len(history.sessions)} | history.counts | checker.figures
    ).items():
        print(f"{name}: {count:,}")
    for (call, error), count in sorted(history.error_counts.items()):
        print(f"{error} from {call}: {count:,}")
    for kind, delays in checker.takeover_delays.items():
        print_quantiles(f"waits for a {kind} tag", delays)
    for machine in sorted({machine for machine, _ in checker.outages}):
        outages = [pair for key, pairs in checker.outages.items() if key[0] == machine for pair in pairs]
        descriptions = (
            f"{format_time(start)} {end - start:.1f} s" for start, end in merge_intervals(outages)
        )
        print(f"some group did not answer {machine}: {', '.join(descriptions)}")
    first_batch_seconds = [
        first_batch["time"] - event["time"]
        for stream, event in history.events["start"]
        if stream.job.startswith("crowd")
        and (first_batch := next((e for e in stream.events if e["event"] == "batch"), None))
    ]
    record_counts = collections.Counter()
    for update_id, entry in history.accepted.items():
        record_counts[history.updates[update_id].send_time // RATE_WINDOW_SECONDS] += entry["record_count"]
    rates = (
        f"{format_time(window * RATE_WINDOW_SECONDS)} {count // RATE_WINDOW_SECONDS:,}"
        for window, count in sorted(record_counts.items())
    )
    print(f"accepted records per second: {'; '.join(rates)}")
    print_quantiles("first batches of the crowd", first_batch_seconds)
    stalls = collections.defaultdict(list)  # Kind -> intervals.
    for (_, group), pairs in checker.outages.items():
        stalls[f"probes of {'the ledger' if group == 'ledger' else 'shards'}"] += pairs
    for kind, start, end, stream in history.waits:
        if not any(first < end and start < last for first, last in history.pauses[stream.job]):
            stalls[f"{kind}s"].append((start, end))
    for kind in ("openings", "claims", "submits"):
        print_quantiles(kind, [end - start for start, end in stalls[kind]])
    rows = []
    for kind, pairs in stalls.items():
        long_pairs = [(start, end) for start, end in pairs if end - start > STALL_SECONDS]
        for first, last in merge_intervals(long_pairs):
            durations = [end - start for start, end in long_pairs if first <= start <= last]
            rows.append((first, kind, len(durations), max(durations)))
    for start, kind, count, seconds in sorted(rows):
        print(f"stall: {format_time(start)}, {count} {kind}, at most {seconds:.1f} s")
    lost_lease_counts = collections.Counter(
        (format_time(session.ended_time), session.machine)
        for session in history.sessions.values()
        if session.ended_time < session.close_time and not session.pause_times
    )
    for (end_time, machine), count in sorted(lost_lease_counts.items()):
        print(f"lost leases: {count} on {machine} at {end_time}")
    for rule, details in sorted(checker.violations.items()):
        print(f"VIOLATION {rule}: {len(details)} times, first {details[0]}")
    print("FAILED" if checker.violations else "PASSED")


def main() -> None:
    gc.disable()  # A large run has millions of events, and no garbage.
    checker = Checker(History(load_run(Path(sys.argv[1]))))
    checker.run_checks()
    print_report(checker)
    sys.exit(bool(checker.violations))


if __name__ == "__main__":
    main()
