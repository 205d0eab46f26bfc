"""One simulated member: the public Client with the fake trainer, recording what each update trained."""

import logging
import sys
import time
from pathlib import Path

import msgspec

from bodega.client.blocking_client import Client
from bodega.client.fake_trainer import compute_fake_delta
from bodega.client.sources.source import iter_texts
from bodega.protocol.config import Credentials
from bodega.protocol.limits import MAX_UPDATE_RECORDS
from bodega.runtime.config_file import read_config_file
from bodega.simulation.processes.fault_table import FaultTable
from bodega.simulation.processes.hook import read_participant
from bodega.simulation.workload import ClientSpec

TRAINING_SUFFIX = ".training"
_MAX_BATCH_SIZE = 256
_BATCH_SECONDS = 0.05  # Slow trainers get smaller batches, so that they check their lease often.


class ClientJob(msgspec.Struct):
    spec: ClientSpec
    source_path: str
    credentials_path: str
    state_directory: str
    tagging_worker_count: int


class TrainedUpdate(msgspec.Struct, array_like=True):
    update_id: str
    texts: list[str]


def run_job(job: ClientJob) -> None:
    if next(iter_texts(job.source_path), None) is None:  # Valid in a workload, but an error for a Client.
        return
    participant = read_participant()
    table = FaultTable(Path(participant.directory))
    seed = read_config_file(Path(job.credentials_path), Credentials).fake_trainer_seed
    delay_seconds = job.spec.training_delay_seconds_per_record
    batch_size = max(1, int(_BATCH_SECONDS / max(delay_seconds, _BATCH_SECONDS / _MAX_BATCH_SIZE)))
    with (
        participant.create_recording_path(TRAINING_SUFFIX).open("xb") as training_log,
        Client(
            credentials=job.credentials_path,
            source=[job.source_path],
            state_directory=job.state_directory,
            tagging_worker_count=job.tagging_worker_count,
        ) as client,
    ):
        for task in client.iter_tasks(max_records=min(job.spec.records_per_update, MAX_UPDATE_RECORDS)):
            task.load_model()
            texts: list[str] = []
            for batch in task.iter_batches(batch_size=batch_size):
                table.hold_if_requested(participant.name, "training")
                time.sleep(delay_seconds * len(batch.texts))
                texts += batch.texts
            training_log.write(msgspec.json.encode(TrainedUpdate(task.update_id, texts)) + b"\n")
            training_log.flush()
            task.submit(compute_fake_delta(seed, texts))


def offset_wall_clock(offset_seconds: float) -> None:
    get_true_time_ns = time.time_ns
    time.time_ns = lambda: get_true_time_ns() + int(offset_seconds * 1e9)
    time.time = lambda: time.time_ns() / 1e9


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s %(message)s")
    job = msgspec.json.decode(sys.argv[1], type=ClientJob)
    offset_wall_clock(job.spec.clock_offset_seconds)
    run_job(job)


if __name__ == "__main__":
    main()
