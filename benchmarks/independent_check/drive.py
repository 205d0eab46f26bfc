"""Runs one machine's clients, kills and pauses them at random, and ends when every job has finished."""

import argparse
import asyncio
import dataclasses
import itertools
import json
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

import recorder
from server_faults import corrupt_files
from workload import PROFILES, WAVE_SECONDS, Job

from bodega.simulation.processes.startup import build_hook_environment

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
DRAIN_TIMEOUT_SECONDS = 600
PROBE_TIMEOUT_SECONDS = 3600
PERMANENT_EXCLUDER, LIFTED_EXCLUDER = "excluder-permanent", "excluder-lifted"  # Member names.


class Driver:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._stop_time = time.time() + arguments.duration_seconds
        self._newest_jobs = {}  # By slot.

    async def run_clients(self) -> None:
        arguments = self._arguments
        kinds = ["text"] * arguments.text_clients + ["bulk"] * arguments.bulk_clients
        credentials_path = arguments.members / f"{arguments.first_slot}.toml"
        probe = await self._start_script("probe", 1, "probe.py", credentials_path, PROBE_TIMEOUT_SECONDS)
        idle_process = await self._start_script(
            "idle", 1, "idle_sessions.py", credentials_path, arguments.idle_sessions, PROBE_TIMEOUT_SECONDS
        )
        try:
            timeout_seconds = arguments.duration_seconds + DRAIN_TIMEOUT_SECONDS
            async with asyncio.timeout(timeout_seconds), asyncio.TaskGroup() as self._tasks:
                for slot, kind in enumerate(kinds, arguments.first_slot):
                    self._tasks.create_task(self._run_slot(slot, kind))
                for member in (PERMANENT_EXCLUDER, LIFTED_EXCLUDER) if arguments.operator else ():
                    self._tasks.create_task(self._run_exclusions(member))
                first_slot, process_count = arguments.first_slot + len(kinds), arguments.crowd_processes
                slots = range(first_slot, first_slot + arguments.crowd_members)
                for index in range(min(process_count, len(slots))):
                    self._tasks.create_task(self._run_crowd(slots[index::process_count]))
        finally:
            probe.kill()
            idle_process.kill()
        print("every job has finished")

    def _create_job(self, kind: str, slot: int, generation: int) -> Job:
        wave = int(time.time() / WAVE_SECONDS) % 50_000
        has_long_tasks = self._arguments.long_tasks and kind == "bulk" and slot % 3 == 2
        job = Job(self._arguments.seed, kind, slot, generation, wave, has_long_tasks)
        recorder.record_event("job", job=dataclasses.asdict(job))
        return job

    async def _run_crowd(self, slots: range) -> None:
        arguments, name = self._arguments, f"process-{slots[0]}"
        jobs_json = json.dumps([dataclasses.asdict(self._create_job("crowd", slot, 0)) for slot in slots])
        process = await self._start_script(
            name, PROFILES["crowd"].sampling_modulus, "crowd.py", arguments.members, arguments.work, jobs_json
        )
        try:
            recorder.record_event("exit", job=name, pid=process.pid, exit_code=await process.wait())
        finally:
            if process.returncode is None:
                process.kill()

    def _has_load_ended(self) -> bool:
        return time.time() >= self._stop_time or (self._arguments.history / "STOP").exists()

    async def _run_exclusions(self, member: str) -> None:
        """Exclude records of running jobs, one list at a time. Every third process may be killed."""
        arguments = self._arguments
        generator = random.Random(f"{arguments.seed}-{member}")
        for index in itertools.takewhile(lambda _: not self._has_load_ended(), itertools.count()):
            name, job = f"{member}-{index}", generator.choice(list(self._newest_jobs.values()))
            process = await self._start_script(
                name,
                PROFILES[job.kind].sampling_modulus,
                "excluder.py",
                arguments.members / f"{member}.toml",
                arguments.work / name,
                json.dumps(dataclasses.asdict(job)),
                generator.getrandbits(32),
            )
            try:
                await asyncio.wait_for(process.wait(), generator.uniform(1, 5) if index % 3 == 2 else None)
            except TimeoutError:
                recorder.record_event("kill", job=name, pid=process.pid)
            finally:
                if process.returncode is None:
                    process.kill()
            recorder.record_event("exit", job=name, pid=process.pid, exit_code=await process.wait())
            await self._sleep_during_load(generator.uniform(1, 8))
            if member == LIFTED_EXCLUDER:
                await self._lift_exclusions(member)

    async def _lift_exclusions(self, member: str) -> None:
        """The command fails while a group has no leader, so it is repeated."""
        start_time = time.time()
        command = [sys.executable, "-m", "bodega", "exclusions", "lift", self._arguments.operator, member]
        with (self._arguments.history / "lift.log").open("ab") as log:
            while await (await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log)).wait():
                await asyncio.sleep(1)
        recorder.record_event("lift", member=member, start_time=start_time)

    async def _run_slot(self, slot: int, kind: str) -> None:
        generation = 0
        while not self._has_load_ended():
            job = self._newest_jobs[slot] = self._create_job(kind, slot, generation)
            generator = random.Random(f"{job.seed}-{job.name}")
            if not await self._run_job(job, generator, has_faults=True):
                self._tasks.create_task(self._restart_job(job, generator))
            elif generator.random() < 0.2:  # A member that has finished rejoins with its state.
                await self._run_job(job, generator, has_faults=False)
            generation += 1

    async def _sleep_during_load(self, seconds: float) -> None:
        await asyncio.sleep(min(seconds, self._stop_time - time.time()))

    async def _restart_job(self, job: Job, generator: random.Random) -> None:
        await self._sleep_during_load(generator.choice([0, 5, 45, 70]))
        state_directory = self._arguments.work / job.name / "state"
        state_fault = generator.choice([None, None, "delete", "corrupt"])
        recorder.record_event("restart", job=job.name, state_fault=state_fault)
        if state_fault == "delete":
            shutil.rmtree(state_directory, ignore_errors=True)
        elif state_fault == "corrupt":
            corrupt_files(state_directory, generator)
        await self._run_job(job, generator, has_faults=False)

    async def _run_job(self, job: Job, generator: random.Random, has_faults: bool) -> bool:
        work_directory = self._arguments.work / job.name
        work_directory.mkdir(parents=True, exist_ok=True)
        process = await self._start_script(
            job.name,
            PROFILES[job.kind].sampling_modulus,
            "member.py",
            self._arguments.members / f"{job.slot}.toml",
            work_directory,
            json.dumps(dataclasses.asdict(job)),
            self._stop_time,
        )
        exit_task = asyncio.create_task(process.wait())
        fault = generator.choices(["kill", "pause", None], [2, 1, 7])[0] if has_faults else None
        try:
            if fault and not (await asyncio.wait([exit_task], timeout=generator.uniform(2, 15)))[0]:
                recorder.record_event(fault, job=job.name, pid=process.pid)
                process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
                if fault == "pause":
                    await self._sleep_during_load(generator.choice([5, 27, 31, 45]))
                    recorder.record_event("resume", job=job.name, pid=process.pid)
                    if process.returncode is None:  # It may have been exiting when it was stopped.
                        process.send_signal(signal.SIGCONT)
            exit_code = await exit_task
        finally:
            if process.returncode is None:
                process.kill()
        recorder.record_event("exit", job=job.name, pid=process.pid, exit_code=exit_code)
        return exit_code == 0

    async def _start_script(self, name: str, sampling_modulus: int, script: str, *arguments):
        environment = os.environ | {
            **build_hook_environment(self._arguments.history, "recorder:install_recorder"),
            recorder.JOB_VARIABLE: name,
            recorder.MODULUS_VARIABLE: str(sampling_modulus),
        }
        with (self._arguments.history / f"{name}.log").open("ab") as log:
            command = [sys.executable, SCRIPT_DIRECTORY / script, *map(str, arguments)]
            return await asyncio.create_subprocess_exec(*command, env=environment, stdout=log, stderr=log)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=Path, required=True, help="holds SLOT.toml for each slot")
    parser.add_argument("--history", type=Path, required=True, help="a file STOP in it ends the load early")
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument(
        "--operator", type=Path, help="the operator's credentials; enables exclusions and lifts"
    )
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--first-slot", type=int, default=0, help="slots must differ between machines")
    parser.add_argument("--text-clients", type=int, default=10)
    parser.add_argument("--bulk-clients", type=int, default=5)
    parser.add_argument("--long-tasks", action="store_true", help="for a third of the bulk clients")
    parser.add_argument("--crowd-members", type=int, default=0, help="each runs one job, and has no faults")
    parser.add_argument("--crowd-processes", type=int, default=6)
    parser.add_argument("--idle-sessions", type=int, default=50)
    parser.add_argument("--duration-seconds", type=float, default=960)
    arguments = parser.parse_args()
    arguments.history.mkdir(parents=True, exist_ok=True)
    os.environ[recorder.DIRECTORY_VARIABLE] = str(arguments.history)
    os.environ[recorder.JOB_VARIABLE] = "driver"
    asyncio.run(Driver(arguments).run_clients())


if __name__ == "__main__":
    main()
