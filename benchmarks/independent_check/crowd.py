"""Many members in one process, who all join within 30 s: `crowd.py MEMBERS WORK_DIRECTORY JOBS_JSON`."""

import asyncio
import gc
import json
import logging
import random
import sys
from pathlib import Path

import recorder
import uvloop
from member import train_tagged_records
from workload import Job

JOIN_SECONDS = 30.0


async def run_jobs(members_directory: str, work_directory: Path, jobs: list[Job]) -> None:
    async def run_job(job: Job) -> None:
        recorder.job_name.set(job.name)
        await asyncio.sleep(random.uniform(0, JOIN_SECONDS))
        await train_tagged_records(f"{members_directory}/{job.slot}.toml", work_directory / job.name, job)

    await asyncio.gather(*map(run_job, jobs))


if __name__ == "__main__":
    logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(levelname)s %(name)s %(message)s")
    gc.set_threshold(200_000, 20, 1000)  # A full collection would pause every member of the process.
    uvloop.run(run_jobs(sys.argv[1], Path(sys.argv[2]), [Job(**job) for job in json.loads(sys.argv[3])]))
