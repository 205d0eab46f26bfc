"""The whole job's corpus, its expected model, and the clock around its members."""

import json
import multiprocessing
import resource
import time

import numpy as np

from bodega.bench.workload import compute_tags

RECORDS_PER_UPDATE = 4096
TRAINING_BATCH_SIZE = 256
MODEL_SHAPE = (2, 64)  # For each bucket of record ids, a count and a sum of hashes.

_ID_DIGITS = 16
_TEXT_BYTES = 500
_FILLER = " Each record of the collective enters the model once." * 10


def write_corpora(directory, member_count, record_count, seed):
    """Write one JSON Lines file per member. Return the paths, and the model that training must give.

    A third of the records come from a common pool, with Zipf popularity of exponent 1.
    """
    generator = np.random.default_rng(seed)
    pool_size, shared_count = 2 * record_count, record_count // 3
    record_ids = np.arange(pool_size, pool_size + record_count)
    record_ids[:shared_count] = np.exp(generator.uniform(0, np.log(pool_size), shared_count))
    generator.shuffle(record_ids)
    line = json.dumps({"text": f"%0{_ID_DIGITS}d{_FILLER[: _TEXT_BYTES - _ID_DIGITS]}"}) + "\n"
    paths = [directory / f"member-{index}.jsonl" for index in range(member_count)]
    for path, member_ids in zip(paths, np.array_split(record_ids, member_count), strict=True):
        with path.open("w") as file:
            file.writelines(map(line.__mod__, member_ids.tolist()))
    return paths, _sum_record_ids(np.unique(record_ids))


def train_on_texts(texts):
    """Return a delta. A missing or repeated record changes the sum of all deltas."""
    return _sum_record_ids(np.array([int(text[:_ID_DIGITS]) for text in texts], np.int64))


def _sum_record_ids(record_ids):
    model, buckets = np.zeros(MODEL_SHAPE, np.int64), record_ids % MODEL_SHAPE[1]
    np.add.at(model[0], buckets, 1)
    np.add.at(model[1], buckets, compute_tags(record_ids.view(np.uint64), 1)[:, 0].view(np.int64))
    return model


def run_members(train_member, argument_lists):
    """Run each member in a new process. Return the wall and CPU seconds, start-up included."""
    context = multiprocessing.get_context("spawn")
    processes = [context.Process(target=train_member, args=arguments) for arguments in argument_lists]
    start_cpu_seconds, start_time = _read_child_cpu_seconds(), time.monotonic()
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if exit_codes := [process.exitcode for process in processes if process.exitcode]:
        raise RuntimeError(f"members failed with {exit_codes=}")
    return time.monotonic() - start_time, _read_child_cpu_seconds() - start_cpu_seconds


def _read_child_cpu_seconds():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
