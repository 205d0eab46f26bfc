"""One run of a member's client: `member.py CREDENTIALS WORK_DIRECTORY JOB_JSON STOP_TIME`."""

import asyncio
import contextlib
import itertools
import json
import logging
import random
import sys
import time
import types
from pathlib import Path

import ml_dtypes
import numpy as np
from recorder import record_event
from workload import (
    COPIES_NAME,
    LONG_TASK_DELAY_SECONDS,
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
    parse_segment,
    sample_record_ids,
    select_excludable_ids,
    summarize_copies,
)

import bodega
from bodega.client.opening import load_credentials
from bodega.transport.tls import bind_to_run, create_runtime

BLOCKED_LEASE_FRACTION = 1.3
MEAN_DOCUMENT_LENGTH = 10  # Of records, each of which is then a passage.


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

    def __init__(self, job: Job, task, task_index: int, model: dict, slow_stop_time: float) -> None:
        self._job, self._task, self._record_ids = job, task, []
        self._first_session_id = task.session_id
        self._slow_stop_time = slow_stop_time
        self._is_outlier = WEIGHTS_NAME in model and job.has_outlier and task_index == 1
        self._float_deltas = {}
        if WEIGHTS_NAME in model:
            self._float_deltas = compute_float_deltas(model, self._is_outlier)
            # The client widens a BF16 download with random low bits, which rounding removes.
            model[COPIES_NAME] = summarize_copies(
                model[COPIES_NAME].astype(ml_dtypes.bfloat16).astype(np.float32)
            )
        tensors = {name: values.tobytes() for name, values in model.items()}
        record_event("model", version=task.model_version, tensors=tensors)

    def train_batch(self, texts: list[str]) -> float:
        """Return the duration of the step in seconds."""
        if self._job.kind == "text":
            record_ids = [record_id for text in texts for record_id in parse_segment(text)]
        else:
            record_ids = list(map(int, texts))
        self._record_ids += record_ids
        if self._job.tokens_per_record:
            self._task.add_trained_tokens(self._job.tokens_per_record * len(record_ids))
        sampled_ids = sample_record_ids(np.array(record_ids, np.uint64), self._job.kind)
        record_event("batch", session_id=self._task.session_id, record_ids=sampled_ids)
        is_slow = time.time() < self._slow_stop_time
        return (
            len(record_ids)
            / PROFILES[self._job.kind].records_per_second
            * (SLOW_START_FACTOR if is_slow else 1)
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
            excludable_ids=select_excludable_ids(record_ids).tobytes(),
            token_count=self._job.tokens_per_record * len(record_ids),
            is_outlier=self._is_outlier,
            first_session_id=self._first_session_id,
            base_version=self._task.model_version,
        )
        return {TENSOR_NAME: delta, **self._float_deltas}

    @contextlib.contextmanager
    def record_refusal(self):
        """The refusal of any update but an outlier fails the client."""
        try:
            yield
        except bodega.InputError as error:
            if not (self._is_outlier and "was refused" in str(error)):
                raise
            result = {"update_id": self._task.update_id, "accepted": False, "update_number": 0}
            record_event("verdict", result=result | {"rejection": "outlier"})


def write_texts(path: Path, record_ids: np.ndarray, mean_length: int = 1) -> None:
    """Each line joins `mean_length` records on average."""
    sentences, texts = (format_text(int(i), random.choice(["NFC", "NFD"])) for i in record_ids), []
    while text := " ".join(itertools.islice(sentences, random.randrange(1, 2 * mean_length))):
        texts.append(text)
    partial_path = path.with_suffix(".partial")
    partial_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    partial_path.rename(path)


def train_texts(credentials_path: str, work_directory: Path, job: Job, slow_stop_time: float) -> None:
    profile, source_path = PROFILES[job.kind], work_directory / "records.jsonl"
    mean_length = MEAN_DOCUMENT_LENGTH if load_credentials(credentials_path).manifest.tags.has_passages else 1
    if not source_path.exists():
        write_texts(source_path, job.generate_record_ids(), mean_length)
    state_directory = work_directory / "state"
    with bodega.Client(credentials_path, [source_path], state_directory, tagging_worker_count=1) as client:
        for task_index, task in enumerate(client.iter_tasks(job.update_record_count)):
            trainer = Trainer(job, task, task_index, task.load_model(), slow_stop_time)
            for batch in task.iter_batches(profile.batch_size // mean_length):
                time.sleep(trainer.train_batch(batch.texts))
            with trainer.record_refusal():
                record_event("verdict", result=task.submit(trainer.create_delta()))
        record_event("finish")


async def train_tagged_records(
    credentials_path: str,
    work_directory: Path,
    job: Job,
    slow_stop_time: float = 0.0,
    load_stop_time: float = 0.0,
) -> None:
    profile, credentials = PROFILES[job.kind], load_credentials(credentials_path)
    corpus, runtime = TaggedCorpus(job.generate_record_ids()), create_runtime(bind_to_run(credentials))
    state_directory = work_directory / "state"
    state_directory.mkdir(parents=True, exist_ok=True)
    task_indexes = itertools.count()
    record_event("start")
    async with bodega.AsyncClient.from_parts(
        credentials, corpus, runtime, state_directory=state_directory
    ) as client:
        async for task in client.iter_tasks(job.update_record_count):
            task_index = next(task_indexes)
            trainer = Trainer(job, task, task_index, await task.load_model(), slow_stop_time)
            async for batch in task.iter_batches(profile.batch_size):
                await asyncio.sleep(trainer.train_batch(batch.texts))
            if job.has_long_tasks:
                await asyncio.sleep(min(LONG_TASK_DELAY_SECONDS, load_stop_time - time.time()))
            if job.has_blocked_loop and task_index == 0:
                record_event("pause", job=job.name)
                time.sleep(BLOCKED_LEASE_FRACTION * credentials.manifest.lease_seconds)
                record_event("resume", job=job.name)
            with trainer.record_refusal():
                record_event("verdict", result=await task.submit(trainer.create_delta()))
        record_event("finish")


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s %(message)s")
    job = Job(**json.loads(sys.argv[3]))
    load_stop_time = float(sys.argv[4])
    slow_stop_time = min(time.time() + SLOW_START_SECONDS * job.has_slow_start, load_stop_time)
    if job.kind == "text":
        train_texts(sys.argv[1], Path(sys.argv[2]), job, slow_stop_time)
    else:
        asyncio.run(train_tagged_records(sys.argv[1], Path(sys.argv[2]), job, slow_stop_time, load_stop_time))


if __name__ == "__main__":
    main()
