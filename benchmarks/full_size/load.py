"""A load process: its share of the passive members and the trainers, or the joiners of one machine."""

import asyncio
import itertools
import logging
import math
import random
import time
from pathlib import Path
from typing import Self

import msgspec

from benchmarks.full_size.member import SHARED_FRACTION, Member, MemberEnvironment, plan_corpus
from benchmarks.full_size.pacing import CycleClock, TaskSchedule
from benchmarks.full_size.plan import Phase, RunDirectory
from benchmarks.full_size.results import LoadLog, WaitKind
from benchmarks.full_size.stand_in import StandInDownloader
from bodega.bench.crowd import FIRST_TEXT_SHARED_ID
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.model_members import MAX_SPEED_RATIO, open_passive_sessions
from bodega.bench.testbed import create_member
from bodega.client.session import Session
from bodega.runtime.tasks import cancel_tasks

logger = logging.getLogger(__name__)

_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
_FIRST_PASSIVE_NUMBER, FIRST_JOINER_NUMBER = 100_000, 200_000  # Trainers count from 1.
_FIRST_LARGE_JOINER_NUMBER, _FIRST_EXTRA_NUMBER = 290_000, 400_000
_EXTRA_TASK_COUNT = 12
_LOOP_CHECK_SECONDS = 0.1
_STOP_TIMEOUT_SECONDS = 240.0


class LoadConfig(msgspec.Struct):
    run_path: str
    index: int  # Among the `count` processes of its class on all machines.
    count: int


class LoadWorker:
    """A worker class; see bodega/bench/workers.py."""

    def __init__(self, config: LoadConfig) -> None:
        self._config = config
        run = RunDirectory(Path(config.run_path))
        self._plan = plan = run.plan
        self._cluster_config = run.cluster.read_config()
        self._environment = MemberEnvironment(plan, plan.create_model(), run.path)
        self._environment.skips_downloads = plan.phases[0].skips_downloads
        self._log = self._environment.log
        schema = self._cluster_config.plan.model_schema
        self._downloader = None if plan.is_rehearsal else StandInDownloader(schema)
        self._clock = CycleClock(plan.compute_cycle_seconds(plan.first_load_fraction))
        self._passive_sessions: list[Session] = []
        self._members: dict[asyncio.Task[None], Member] = {}
        self._schedules: list[asyncio.Task[None]] = []  # `stop_load` cancels them.
        logging.basicConfig(format="%(asctime)s %(name)s %(message)s")

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel_tasks([*self._schedules, *self._members])

    async def start_load(self) -> None:
        raise NotImplementedError

    async def apply_phase(self, phase: Phase) -> None:
        self._clock.set_cycle_seconds(self._plan.compute_cycle_seconds(phase.load_fraction))
        self._environment.skips_downloads = phase.skips_downloads

    async def take_log(self) -> LoadLog:
        """Return the entries since the previous call."""
        for session in [session for session in self._passive_sessions if session.has_ended]:
            self._passive_sessions.remove(session)
            self._log.expired_passive_ids.append(session.session_id)
            logger.warning("passive session %d has expired", session.session_id)
        return self._log.move_entries(LoadLog())

    async def stop_load(self) -> LoadLog:
        self._log.errors += [
            repr(task.exception()) for task in self._schedules if task.done() and task.exception()
        ]
        await cancel_tasks(self._schedules)
        for member in self._members.values():
            member.client.stop()
        if self._members and (
            pending := (await asyncio.wait(self._members, timeout=_STOP_TIMEOUT_SECONDS))[1]
        ):
            self._log.errors.append(f"{len(pending)} members did not stop in {_STOP_TIMEOUT_SECONDS:g} s")
            await cancel_tasks(pending)
        log = await self.take_log()
        await asyncio.gather(*(session.close() for session in self._passive_sessions))
        return log

    def _create_member(self, number: int, corpus: CorpusSpec) -> Member:
        return Member(self._environment, create_member(self._cluster_config, number), number, corpus)

    def _start_member(self, member: Member, schedule: TaskSchedule) -> asyncio.Task[None]:
        self._members[task := asyncio.create_task(member.run(schedule))] = member
        task.add_done_callback(self._members.pop)
        return task


class TrainerWorker(LoadWorker):
    """A slot has one trainer at a time. A new member joins when that is killed or runs out of records."""

    async def __aenter__(self) -> Self:
        plan, share = self._plan, slice(self._config.index, None, self._config.count)
        members = [
            create_member(self._cluster_config, _FIRST_PASSIVE_NUMBER + index)
            for index in range(plan.member_count - plan.trainer_count)[share]
        ]
        self._passive_sessions = await open_passive_sessions(members, plan.model_options.records_per_task)
        return self

    async def start_load(self) -> None:
        plan, share = self._plan, slice(self._config.index, None, self._config.count)
        schedules = [*map(self._run_slot, range(plan.trainer_count)[share]), self._time_event_loop()]
        if plan.kill_interval_seconds:
            schedules.append(self._kill_members())
        self._schedules += map(asyncio.create_task, schedules)

    async def apply_phase(self, phase: Phase) -> None:
        """The passive members that vanish stay away. The trainers' successors stand for survivors."""
        await super().apply_phase(phase)
        for slot in range(phase.extra_trainer_count)[self._config.index :: self._config.count]:
            self._schedules.append(asyncio.create_task(self._run_extra_slot(slot, phase)))
        if phase.has_vanishing_members:
            for task in list(self._members)[::2]:
                self._members[task].has_vanished = True
                self._kill_member(task)
            vanished_sessions, self._passive_sessions = (
                self._passive_sessions[::2],
                self._passive_sessions[1::2],
            )
            # Without its connections, a session cannot tell the ledger that it is closed.
            await cancel_tasks([task for session in vanished_sessions for task in session._tasks])
            await asyncio.gather(*(session._router.close() for session in vanished_sessions))

    async def _create_schedule(self, slot: int) -> TaskSchedule:
        """Return at a random point of the slot's first cycle."""
        # Speeds are log-uniform, with a mean of 1. The quantiles are evenly spread over any range of slots.
        quantile = slot * _GOLDEN_RATIO % 1
        speed = MAX_SPEED_RATIO**quantile * math.log(MAX_SPEED_RATIO) / (MAX_SPEED_RATIO - 1)
        await self._clock.wait_until(self._clock.get_position() + random.Random(slot).random() / speed)
        return TaskSchedule(self._clock, speed)

    async def _run_slot(self, slot: int) -> None:
        plan, schedule = self._plan, await self._create_schedule(slot)
        downloader = None if slot >= plan.trainer_count - plan.production_trainer_count else self._downloader
        has_model = True  # The first member stands for one whose task is running.
        for number in itertools.count(slot + 1, plan.trainer_count):
            member = self._create_member(number, plan_corpus(plan, number))
            member.has_model = has_model and downloader is not None
            member.create_tagged_client(slot, downloader)
            self._start_member(member, schedule)
            await member.has_left_slot.wait()
            has_model = member.has_vanished
            if member.has_failed:
                return

    async def _run_extra_slot(self, slot: int, phase: Phase) -> None:
        """Its members stand for those that had joined earlier, so they download no whole anchor."""
        plan, end_time = self._plan, asyncio.get_running_loop().time() + phase.seconds
        schedule, record_count = await self._create_schedule(slot), plan.model_options.records_per_task
        for number in itertools.count(_FIRST_EXTRA_NUMBER + slot, phase.extra_trainer_count):
            corpus = plan_corpus(plan, number)
            member = self._create_member(
                number, msgspec.structs.replace(corpus, record_count=_EXTRA_TASK_COUNT * record_count)
            )
            member.has_anchor = True
            member.create_tagged_client(slot, self._downloader)
            self._start_member(member, schedule)
            try:
                async with asyncio.timeout_at(end_time):
                    await member.has_left_slot.wait()
            except TimeoutError:
                member.client.stop()
                return

    async def _kill_members(self) -> None:
        generator, interval_seconds = random.Random(self._config.index), self._plan.kill_interval_seconds
        await asyncio.sleep((self._config.index + 1) * interval_seconds)
        while True:
            if self._members:
                self._kill_member(generator.choice(list(self._members)))
            await asyncio.sleep(self._config.count * interval_seconds)

    def _kill_member(self, task: asyncio.Task[None]) -> None:
        self._members[task].cut_link()
        task.cancel()
        self._log.killed_numbers.append(self._members[task].number)

    async def _time_event_loop(self) -> None:
        """Record this process's own delays, which lengthen its members' waits."""
        while True:
            due_time = time.time() + _LOOP_CHECK_SECONDS
            await asyncio.sleep(_LOOP_CHECK_SECONDS)
            if (seconds := time.time() - due_time) > _LOOP_CHECK_SECONDS:
                self._log.add_wait(WaitKind.EVENT_LOOP, due_time, seconds)


class JoinerWorker(LoadWorker):
    """Members that tag and register as much raw text as the run trains, train a little and leave."""

    async def start_load(self) -> None:
        if self._plan.join_interval_seconds:
            self._schedules.append(asyncio.create_task(self._start_joiners()))

    async def apply_phase(self, phase: Phase) -> None:
        """The first machine has the phase's large member, whose records are pre-tagged."""
        await super().apply_phase(phase)
        if phase.joining_record_count and not self._config.index:
            number = _FIRST_LARGE_JOINER_NUMBER + self._plan.phases.index(phase)
            corpus = plan_corpus(self._plan, number)
            member = self._create_member(
                number, msgspec.structs.replace(corpus, record_count=phase.joining_record_count)
            )
            member.create_tagged_client(0, self._downloader)
            self._schedules.append(asyncio.create_task(self._run_until_joined(member)))

    async def _start_joiners(self) -> None:
        start_time = time.monotonic()
        async with asyncio.TaskGroup() as joiners:
            for index in itertools.count(self._config.index, self._config.count):
                await asyncio.sleep(start_time + index * self._plan.join_interval_seconds - time.monotonic())
                joiners.create_task(self._run_joiner(FIRST_JOINER_NUMBER + index))

    async def _run_joiner(self, number: int) -> None:
        plan = self._plan
        task_count = math.ceil(plan.trainer_count * plan.join_interval_seconds / self._clock.cycle_seconds)
        record_count = task_count * plan.model_options.records_per_task
        corpus = CorpusSpec(
            record_count,
            plan.member_count * record_count,
            SHARED_FRACTION,
            0,
            first_shared_id=FIRST_TEXT_SHARED_ID,
        )
        member = self._create_member(number, corpus)
        member.has_anchor = True  # Whole anchors are downloaded by the trainers' successors.
        await asyncio.to_thread(member.create_text_client, self._downloader)
        await self._run_until_joined(member)

    async def _run_until_joined(self, member: Member) -> None:
        start_time, task = time.time(), self._start_member(member, TaskSchedule(self._clock, speed=1.0))
        is_registered = False
        while (await asyncio.wait([task], timeout=0.5))[1]:
            statistics = member.client.get_statistics()
            if not is_registered and statistics.registered_record_count >= member.record_count:
                is_registered = True
                self._log.add_wait(WaitKind.JOIN, start_time, time.time() - start_time)
            if is_registered and statistics.accepted_update_count:
                self._log.joiner_numbers.append(member.number)
                member.client.stop()
                return
