"""Processes that share a state directory tag each record once between them."""

import asyncio
import multiprocessing
import os
import queue
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import msgspec
import pytest

from bodega.client.sources.options import SourceOptions
from bodega.client.state_directory import lock_state_directory
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from tests.sources.corpus_support import MANIFEST, SMALL_SETTINGS, FakeTagger, check_corpus, write_json_lines

TEXTS = [f"record {index}" for index in range(1500)]
CONTEXT = multiprocessing.get_context("spawn")


@contextmanager
def open_slot(directory, tagger, peer_timeout_seconds=3600):
    settings = msgspec.structs.replace(SMALL_SETTINGS, peer_timeout_seconds=peer_timeout_seconds)
    source, root = directory / "a.jsonl", directory / "state"
    with (
        lock_state_directory(root, source) as slot,
        closing(CachedCorpus(source, SourceOptions(), tagger, MANIFEST, slot, settings, root)) as corpus,
    ):
        yield corpus


class SlowTagger(FakeTagger):
    async def compute_record_keys(self, texts):
        await asyncio.sleep(0.02)
        return await super().compute_record_keys(texts)


def tag_with_peers(directory, barrier, counts):
    tagger = SlowTagger()
    with open_slot(directory, tagger) as corpus:
        barrier.wait()
        check_corpus(corpus, TEXTS)
        assert corpus.cached_record_count == len(TEXTS) - tagger.text_count
    counts.put(tagger.text_count)


def tag_until_signalled(directory, is_tagging):
    class BlockedTagger(FakeTagger):
        async def compute_record_keys(self, texts):
            is_tagging.set()
            await asyncio.Event().wait()

    with open_slot(directory, BlockedTagger()) as corpus:
        check_corpus(corpus, TEXTS)


def test_concurrent_processes_tag_each_record_once(tmp_path):
    write_json_lines(tmp_path / "a.jsonl", TEXTS)
    barrier, counts = CONTEXT.Barrier(3), CONTEXT.SimpleQueue()
    processes = [CONTEXT.Process(target=tag_with_peers, args=(tmp_path, barrier, counts)) for _ in range(3)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0, 0, 0]
    assert sum(counts.get() for _ in processes) == len(TEXTS)


@pytest.mark.parametrize(
    ("signal_number", "timeout_seconds"), [(signal.SIGKILL, 3600), (signal.SIGSTOP, 0.1)]
)
def test_a_dead_or_paused_process_does_not_block_the_others(tmp_path, signal_number, timeout_seconds):
    write_json_lines(tmp_path / "a.jsonl", TEXTS)
    is_tagging = CONTEXT.Event()
    holder = CONTEXT.Process(target=tag_until_signalled, args=(tmp_path, is_tagging))
    holder.start()
    try:
        assert is_tagging.wait(120)
        with open_slot(tmp_path, FakeTagger(), timeout_seconds) as corpus:
            os.kill(holder.pid, signal_number)
            check_corpus(corpus, TEXTS)
    finally:
        holder.kill()
        holder.join()


def test_damaged_keys_of_another_slot_are_not_copied(tmp_path):
    write_json_lines(tmp_path / "a.jsonl", TEXTS)
    with open_slot(tmp_path, FakeTagger()) as first:
        check_corpus(first, TEXTS)
        (path,) = tmp_path.glob("state/*/keys-*")
        data = path.read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        tagger = FakeTagger()
        with open_slot(tmp_path, tagger) as second:
            check_corpus(second, TEXTS)
    assert 0 < tagger.text_count <= SMALL_SETTINGS.max_chunk_weight


def test_concurrent_clients_of_one_process_tag_each_record_once(tmp_path):
    write_json_lines(tmp_path / "a.jsonl", TEXTS)
    barrier, counts = threading.Barrier(3), queue.SimpleQueue()
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda _: tag_with_peers(tmp_path, barrier, counts), range(3)))
    assert sum(counts.get() for _ in range(3)) == len(TEXTS)


def test_second_client_starts_after_the_first_ones_lock_file_was_deleted(tmp_path):
    write_json_lines(tmp_path / "a.jsonl", TEXTS)
    with open_slot(tmp_path, FakeTagger()):
        (tmp_path / "state/client.lock").unlink()
        with open_slot(tmp_path, FakeTagger()) as corpus:
            check_corpus(corpus, TEXTS)


def test_a_slow_client_that_is_alive_keeps_its_chunks(tmp_path):
    class DelayedTagger(FakeTagger):
        async def compute_record_keys(self, texts):
            is_tagging.set()
            await asyncio.sleep(2.5)  # Over twice the peer's timeout.
            return await super().compute_record_keys(texts)

    write_json_lines(tmp_path / "a.jsonl", texts := TEXTS[:3])
    is_tagging, tagger = threading.Event(), FakeTagger()
    with (
        open_slot(tmp_path, DelayedTagger(), 1.0) as holder,
        open_slot(tmp_path, tagger, 1.0) as waiter,
        ThreadPoolExecutor(1) as executor,
    ):
        future = executor.submit(check_corpus, holder, texts)
        assert is_tagging.wait(60)
        check_corpus(waiter, texts)
        future.result()
    assert tagger.text_count == 0
