"""One run of a member's client: `member.py CREDENTIALS WORK_DIRECTORY JOB_JSON`."""

import asyncio
import json
import logging
import random
import sys
import time
import types
from pathlib import Path

import numpy as np
from recorder import record_event
from workload import (
    COPIES_NAME,
    PROFILES,
    SLOW_START_FACTOR,
    SLOW_START_SECONDS,
    TENSOR_NAME,
    WEIGHTS_NAME,
    Job,
    compute_delta,
    compute_float_deltas,
    format_text,
    mix_bits,
    sample_record_ids,
)

import bodega
from bodega.client.opening import load_credentials
from bodega.transport.tls import create_runtime

BATCHES_PER_SECOND = 4
START_TIME = time.monotonic()


class TaggedCorpus:
    def __init__(self, record_ids: np.ndarray) -> None:
        self._record_ids = record_ids

    async def iter_tags(self):
        for start in range(0, len(self._record_ids), 65_536):
            words = mix_bits(self._record_ids[start : start + 65_536])
            yield np.stack([words, mix_bits(~words)], axis=1)

    def read_records(self, record_indexes):
        texts = list(map(str, self._record_ids[record_indexes].tolist()))
        return types.SimpleNamespace(texts=texts, rows=texts, check_records=lambda _: None)

    def count_distinct_records(self) -> int:
        return len(np.unique(self._record_ids))

    def close(self) -> None:
        pass


class Trainer:
    """Records one task. It learns the records from the texts that the client hands over."""

    def __init__(self, job: Job, task, model: dict) -> None:
        self._job, self._task, self._record_ids = job, task, []
        self._float_deltas = compute_float_deltas(model) if WEIGHTS_NAME in model else {}
        if WEIGHTS_NAME in model and (model.pop(COPIES_NAME) != model[WEIGHTS_NAME]).any():
            raise ValueError(f"{COPIES_NAME} differ from {WEIGHTS_NAME} in version {task.model_version}")
        tensors = {name: values.tobytes() for name, values in model.items()}
        record_event("model", version=task.model_version, tensors=tensors)

    def train_batch(self, texts: list[str]) -> float:
        """Return the duration of the step in seconds."""
        record_ids = [int(text.partition(" ")[0]) for text in texts]
        if self._job.kind == "text" and texts != list(map(format_text, record_ids)):
            raise ValueError(f"task {self._task.update_id} got a text that is not a record after NFC")
        self._record_ids += record_ids
        sampled_ids = sample_record_ids(np.array(record_ids, np.uint64), self._job.kind)
        record_event("batch", session_id=self._task.session_id, record_ids=sampled_ids)
        is_slow = self._job.has_slow_start and time.monotonic() < START_TIME + SLOW_START_SECONDS
        return (
            len(texts) / PROFILES[self._job.kind].records_per_second * (SLOW_START_FACTOR if is_slow else 1)
        )

    def create_delta(self) -> dict:
        record_ids = np.array(self._record_ids, np.uint64)
        delta = compute_delta(record_ids)
        record_event(
            "submit",
            update_id=self._task.update_id,
            delta=delta.tobytes(),
            weight_delta=self._float_deltas[WEIGHTS_NAME].tobytes() if self._float_deltas else b"",
            record_ids=sample_record_ids(record_ids, self._job.kind),
        )
        return {TENSOR_NAME: delta, **self._float_deltas}


def train_texts(credentials_path: str, work_directory: Path, job: Job) -> None:
    profile, source_path = PROFILES[job.kind], work_directory / "records.jsonl"
    if not source_path.exists():
        texts = (format_text(int(i), random.choice(["NFC", "NFD"])) for i in job.generate_record_ids())
        partial_path = source_path.with_suffix(".partial")
        partial_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
        partial_path.rename(source_path)
    state_directory = work_directory / "state"
    with bodega.Client(credentials_path, [source_path], state_directory, tagging_worker_count=1) as client:
        for task in client.iter_tasks(profile.update_record_count):
            trainer = Trainer(job, task, task.load_model())
            for batch in task.iter_batches(int(profile.records_per_second / BATCHES_PER_SECOND)):
                time.sleep(trainer.train_batch(batch.texts))
            record_event("verdict", result=task.submit(trainer.create_delta()))
        record_event("finish")


async def train_tagged_records(credentials_path: str, work_directory: Path, job: Job) -> None:
    profile, credentials = PROFILES[job.kind], load_credentials(credentials_path)
    corpus, runtime = TaggedCorpus(job.generate_record_ids()), create_runtime(credentials.tls)
    state_directory = work_directory / "state"
    state_directory.mkdir(exist_ok=True)
    async with bodega.AsyncClient.from_parts(
        credentials, corpus, runtime, state_directory=state_directory
    ) as client:
        async for task in client.iter_tasks(profile.update_record_count):
            trainer = Trainer(job, task, await task.load_model())
            async for batch in task.iter_batches(int(profile.records_per_second / BATCHES_PER_SECOND)):
                await asyncio.sleep(trainer.train_batch(batch.texts))
            record_event("verdict", result=await task.submit(trainer.create_delta()))
        record_event("finish")


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s %(message)s")
    job = Job(**json.loads(sys.argv[3]))
    if job.kind == "text":
        train_texts(sys.argv[1], Path(sys.argv[2]), job)
    else:
        asyncio.run(train_tagged_records(sys.argv[1], Path(sys.argv[2]), job))


if __name__ == "__main__":
    main()
