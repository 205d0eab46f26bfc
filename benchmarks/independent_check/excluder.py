"""Excludes some records of a job: `excluder.py CREDENTIALS WORK_DIRECTORY JOB_JSON LIST_SEED`."""

import asyncio
import dataclasses
import json
import sys
from pathlib import Path

import numpy as np
from member import TaggedCorpus, write_texts
from recorder import record_event
from workload import Job

import bodega
from bodega.client.exclusion import exclude_tags
from bodega.client.opening import load_credentials
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime


async def exclude_tagged_records(credentials_path: str, record_ids: np.ndarray) -> bodega.ExclusionReport:
    credentials = load_credentials(credentials_path)
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    try:
        return await exclude_tags(router, credentials.manifest, TaggedCorpus(record_ids).iter_tags())
    finally:
        await router.close()


def main() -> None:
    credentials_path, work_directory, job = sys.argv[1], Path(sys.argv[2]), Job(**json.loads(sys.argv[3]))
    record_ids = job.generate_exclusion_list(int(sys.argv[4]))
    record_event("exclusion", record_ids=record_ids.tobytes())
    if job.kind == "text":
        work_directory.mkdir(parents=True)
        write_texts(source_path := work_directory / "records.jsonl", record_ids)
        report = bodega.exclude_records(
            credentials_path, [source_path], state_directory=work_directory / "state", tagging_worker_count=0
        )
    else:
        report = asyncio.run(exclude_tagged_records(credentials_path, record_ids))
    record_event("exclusion_report", **dataclasses.asdict(report))


if __name__ == "__main__":
    main()
