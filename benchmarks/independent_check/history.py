"""Loads a run directory, and indexes its events by session, update, exclusion and tag."""

import collections
import dataclasses
import json
import math
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors.numpy
from recorder import decode_events
from workload import Job

UNCLAIMED, WON, CONTESTED, DONE, UNREAD, EXCLUDED = range(6)
NOT_DONE = 6  # A registration's UNIQUE or SHARED.
DONE_OR_EXCLUDED = 7  # DONE, in the answer to a request without `report_exclusions`.
CLOCK_TOLERANCE_SECONDS = 0.25  # Between two machines. Times from one machine are compared exactly.


class Stream(NamedTuple):
    machine: str
    job: str
    pid: int
    events: list[dict]


class Run(NamedTuple):
    streams: list[Stream]
    ledger: dict
    audit: dict
    model: dict[str, np.ndarray]
    # The start, the end and optionally the groups of each interval in which a majority may have been down.
    majority_faults: list[tuple]


class Answer(NamedTuple):
    state: int
    start: float
    end: float
    machine: str
    session_id: int = 0  # Of a claim.
    offset: int = -1  # Of a won tag.
    ledger_position: int = 0
    process: tuple[str, int] = ("", 0)  # The job and the pid.


@dataclasses.dataclass
class Session:
    machine: str = ""
    job: str = ""
    pid: int = 0
    lease_seconds: float = 0.0
    confirmations: list[tuple[float, float]] = dataclasses.field(default_factory=list)  # Send, reply.
    confirmed_until: float = 0.0
    close_time: float = math.inf  # When CloseSession was first sent.
    ended_time: float = math.inf  # When a reply first showed that it has ended.
    pause_times: list[float] = dataclasses.field(default_factory=list)
    batches: list[dict] = dataclasses.field(default_factory=list)

    @property
    def earliest_expiry(self) -> float:
        return min(self.confirmed_until, self.close_time)


@dataclasses.dataclass
class Update:
    session_id: int = 0
    send_time: float = math.inf  # Of the first AcceptUpdate.
    ranges: dict[int, list[list[int]]] = dataclasses.field(default_factory=dict)
    verdicts: list[dict] = dataclasses.field(default_factory=list)
    submission: dict | None = None
    result: dict | None = None  # What `submit` returned to the trainer.
    upload: dict | None = None  # What it sent of the quantized tensor.
    contents: set[tuple[bytes, int]] = dataclasses.field(default_factory=set)  # Digests and base versions.
    lacks_rejection: bool = False  # It was sent under a new session before the old one's rejection.


@dataclasses.dataclass(eq=False)
class Exclusion:
    """One process's attempt to exclude a list. No lift of its member overlaps that process."""

    machine: str
    record_ids: np.ndarray
    start_time: float
    report: dict | None = None  # None if the process was killed.
    lift_start_time: float = math.inf  # Of the first attempt of its member's next lift.
    lift_end_time: float = math.inf


@dataclasses.dataclass
class Tag:
    shard: int = -1
    answers: list[Answer] = dataclasses.field(default_factory=list)
    # Session id -> when it first sent a claim that was not definitely refused or lost.
    claim_times: dict[int, float] = dataclasses.field(default_factory=dict)
    # Each exclusion that sent the tag -> the answers that it got, in order.
    exclusions: dict[Exclusion, list[Answer]] = dataclasses.field(default_factory=dict)


def load_run(directory: Path) -> Run:
    """`directory` holds ledger.json, audit.json, model.safetensors and one subdirectory per machine."""
    streams = []
    for path in sorted(directory.glob("*/*.history")):
        job, pid, _ = path.stem.split(".")
        streams.append(Stream(path.parent.name, job, int(pid), decode_events(path.read_bytes())[0]))
    ledger, audit = (json.loads((directory / f"{name}.json").read_text()) for name in ("ledger", "audit"))
    model = safetensors.numpy.load_file(directory / "model.safetensors")
    faults_path = directory / "majority_faults.json"
    majority_faults = json.loads(faults_path.read_text()) if faults_path.exists() else [(0.0, math.inf)]
    return Run(streams, ledger, audit, model, majority_faults)


def is_before(first_time: float, first_machine: str, second_time: float, second_machine: str) -> bool:
    """Whether the first time is certainly earlier."""
    return first_time + (first_machine != second_machine) * CLOCK_TOLERANCE_SECONDS < second_time


def precedes(first: Answer, second: Answer) -> bool:
    return is_before(first.end, first.machine, second.start, second.machine)


def split_tags(data: bytes) -> list[bytes]:
    return [data[offset : offset + 16] for offset in range(0, len(data), 16)]


class History:
    def __init__(self, run: Run) -> None:
        self.run = run
        self.sessions = collections.defaultdict(Session)
        self.updates = collections.defaultdict(Update)
        self.tags = collections.defaultdict(Tag)
        self.exclusions = {}  # By the name of the process, MEMBER-INDEX.
        self.events = collections.defaultdict(list)  # Event name -> (stream, event), calls excepted.
        self.version_reads = []  # (start, end, machine, ModelVersion)
        self.probe_times = collections.defaultdict(list)  # (machine, shard or "ledger") -> reply times.
        self.notices = []  # (stream, end, the request's positions, the sampled reply)
        self.unrequested_unread_answers = []  # Claims that were unread without `skip_disk_reads`.
        self.unrequested_excluded_answers = []  # EXCLUDED without `report_exclusions`.
        self.counts = collections.Counter()  # For the report.
        self.waits = []  # (kind, start, end, stream) of a member's openings, claims and submissions.
        self.pauses = collections.defaultdict(list)  # Job -> (start, end).
        self.registering_jobs = collections.defaultdict(set)  # By tag, answered or not.
        self.asked_counts = collections.Counter()  # (job, pid) -> tags that it sent.
        self.error_counts = collections.Counter()  # By call and error.
        for stream in run.streams:
            self._index_stream(stream)
        self.jobs = [Job(**event["job"]) for _, event in self.events["job"]]
        self.accepted = {update["update_id"]: update for update in run.ledger["updates"]}
        for name, exclusion in self.exclusions.items():
            for _, lift in reversed(self.events["lift"]):
                if lift["member"] == name.rpartition("-")[0] and lift["time"] > exclusion.start_time:
                    exclusion.lift_start_time, exclusion.lift_end_time = lift["start_time"], lift["time"]
        exit_times = {(event["job"], event["pid"]): event["time"] for _, event in self.events["exit"]}
        for stream, pause in self.events["pause"]:
            resume_times = (
                event["time"]
                for event in stream.events
                if event["event"] == "resume"
                and event["job"] == pause["job"]
                and event["time"] > pause["time"]
            )
            exit_time = exit_times.get((stream.job, stream.pid), math.inf)  # A blocked client may be killed.
            self._index_pause(pause["job"], pause["time"], next(resume_times, exit_time))

    def _index_pause(self, job: str, pause_time: float, resume_time: float) -> None:
        """A pause excuses only the sessions that were opened before its end."""
        self.pauses[job].append((pause_time, resume_time))
        for session in self.sessions.values():
            if (
                session.job == job
                and min(session.confirmations)[0] < resume_time
                and pause_time < session.ended_time
            ):
                session.pause_times.append(pause_time)

    def _index_stream(self, stream: Stream) -> None:
        pending, wait_starts = {}, {}
        for event in stream.events:
            name = event["event"]
            if name == "send":
                pending[event["number"]] = event
                self._index_request(stream, event)
                if event["call"] == "ClaimTags":
                    wait_starts.setdefault(event["request"]["shard"], event["time"])
            elif name == "reply":
                request = event["request"] or pending.pop(event["number"], event)["request"]
                self._index_reply(stream, event, request)
                if event["call"] == "ClaimTags" and (start := wait_starts.pop(request["shard"], None)):
                    self.waits.append(("claim", start, event["time"], stream))
            elif name == "error" and event["number"] not in pending:
                self.error_counts[event["call"], event["error"]] += 1
            elif name == "error":
                self.error_counts[event["call"], event["error"]] += 1
                if event["error"] == "SessionExpiredError":
                    self._mark_ended(pending[event["number"]]["request"]["session_id"], event["time"])
                    wait_starts.clear()
                if event["is_refused"]:
                    del pending[event["number"]]
            elif name == "batch":
                self.sessions[event["session_id"]].batches.append(event)
            elif name == "submit":
                self.updates[event["update_id"]].submission = event
            elif name == "upload":
                self.updates[event["update_id"]].upload = event
            elif name == "exclusion":
                record_ids = np.frombuffer(event["record_ids"], np.uint64)
                self.exclusions[stream.job] = Exclusion(stream.machine, record_ids, event["time"])
            elif name == "exclusion_report":
                self.exclusions[stream.job].report = event
            elif name == "verdict":
                update = self.updates[event["result"]["update_id"]]
                update.result = event["result"]
                self.waits.append(("submit", update.submission["time"], event["time"], stream))
            else:
                self.events[name].append((stream, event))
        for event in pending.values():
            if event["call"] == "ClaimTags":
                for tag in split_tags(event["request"]["tags"]):
                    self._add_possible_claim(self.tags[tag], event["request"]["session_id"], event["time"])

    def _index_request(self, stream: Stream, event: dict) -> None:
        request = event["request"]
        if event["call"] == "RegisterTags":
            for tag in split_tags(request["tags"]):
                self.registering_jobs[tag].add(stream.job)
        elif event["call"] == "ExcludeTags":
            for tag in split_tags(request["tags"]):
                self.tags[tag].exclusions.setdefault(self.exclusions[stream.job], [])
        elif event["call"] == "CloseSession":
            session = self.sessions[request["session_id"]]
            session.close_time = min(session.close_time, event["time"])
        elif event["call"] == "AcceptUpdate":
            update = self.updates[request["update_id"]]
            if update.session_id not in (0, request["session_id"]):  # The client recovered its task.
                update.lacks_rejection |= {v["rejection"] for v in update.verdicts} != {"session_expired"}
                update.send_time, update.ranges, update.verdicts = math.inf, {}, []
                self.counts["updates sent again under a new session"] += 1
            update.contents.add((request["digest"], request["base_version"]))
            update.session_id, update.send_time = request["session_id"], min(update.send_time, event["time"])
            for claims in request["claims"]:
                ranges = np.frombuffer(claims["ranges"], "<u4").reshape(-1, 2)
                update.ranges[claims["shard"]] = ranges.tolist()

    def _index_reply(self, stream: Stream, event: dict, request: dict) -> None:
        call, response, start, end = event["call"], event["response"], event["send_time"], event["time"]
        if stream.job == "probe":
            self.probe_times[stream.machine, (request or {}).get("shard", "ledger")].append(end)
        if call in ("OpenSession", "RenewSession"):
            session = self.sessions[response["session_id"]]
            session.machine, session.job, session.pid = stream.machine, stream.job, stream.pid
            session.lease_seconds = response["lease_seconds"]
            session.confirmations.append((start, end))
            if call == "OpenSession":
                self.waits.append(("opening", start, end, stream))
            session.confirmed_until = max(session.confirmed_until, start + session.lease_seconds)
        elif call == "CloseSession":
            self._mark_ended(request["session_id"], end)
        elif call == "AcceptUpdate":
            self.updates[request["update_id"]].verdicts.append(response)
            if response["rejection"] == "session_expired":
                self._mark_ended(request["session_id"], end)
        elif call == "GetModelVersion":
            if response:  # Empty until the initial model is published.
                self.version_reads.append((start, end, stream.machine, response))
        elif call == "WatchRecords":
            self.notices.append((stream, end, np.frombuffer(request["freed_positions"], "<u8"), response))
        else:
            if stream.job != "probe":
                self.counts[f"tags in {call}"] += request["tag_count"]
                self.asked_counts[stream.job, stream.pid] += request["tag_count"]
            process = (stream.job, stream.pid)
            offsets = iter(np.frombuffer(response.get("offsets", b""), "<u4").tolist())
            session_id, position = request.get("session_id", 0), response.get("ledger_position", 0)
            for tag_bytes, state in zip(split_tags(request["tags"]), response["states"], strict=True):
                if state == UNREAD:  # The answer states nothing about the tag.
                    self.counts["sampled unread answers"] += 1
                    self.unrequested_unread_answers += [] if request.get("skip_disk_reads") else [event]
                    continue
                if call == "RegisterTags" and state not in (DONE, EXCLUDED):
                    state = NOT_DONE
                if call != "ExcludeTags" and not request.get("report_exclusions"):
                    self.unrequested_excluded_answers += [event] if state == EXCLUDED else []
                    state = DONE_OR_EXCLUDED if state == DONE else state
                tag = self.tags[tag_bytes]
                tag.shard = request["shard"]
                offset = next(offsets) if state == WON else -1
                answer = Answer(state, start, end, stream.machine, session_id, offset, position, process)
                tag.answers.append(answer)
                if call == "ExcludeTags":
                    tag.exclusions[self.exclusions[stream.job]].append(answer)
                if state == WON:
                    self._add_possible_claim(tag, session_id, start)

    def _mark_ended(self, session_id: int, time: float) -> None:
        self.sessions[session_id].ended_time = min(self.sessions[session_id].ended_time, time)

    @staticmethod
    def _add_possible_claim(tag: Tag, session_id: int, time: float) -> None:
        tag.claim_times[session_id] = min(time, tag.claim_times.get(session_id, math.inf))
