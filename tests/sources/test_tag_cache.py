"""What the cache reuses, what it rebuilds, and how tagging overlaps with the consumer."""

import asyncio
import gzip
import multiprocessing
import os
import random
import shutil
import signal
from contextlib import aclosing, closing

import msgspec
import numpy as np
import psutil
import pytest

from bodega.client.sources.file_source import MAX_OPEN_FILES, FileSource
from bodega.client.tag_cache.distinct_count import count_distinct_keys
from bodega.client.tag_cache.frame_log import FORMAT_VERSION, encode_file_header
from bodega.protocol.errors import (
    CorruptionError,
    FormatVersionError,
    InputError,
    InvariantError,
    QuotaExceededError,
)
from tests.sources.corpus_support import (
    MANIFEST,
    SMALL_SETTINGS,
    FakeTagger,
    check_corpus,
    collect_tags,
    open_corpus,
    write_json_lines,
)

TEXTS = [f"record {index:04}" for index in range(2000)]
MAX_CHUNK_RECORDS = SMALL_SETTINGS.max_chunk_weight


@pytest.fixture
def source_path(tmp_path):
    return write_json_lines(tmp_path / "a.jsonl", TEXTS)


def run_and_count_tagged(source, tmp_path, expected_texts=TEXTS, manifest=MANIFEST, **options):
    tagger = FakeTagger()
    with closing(open_corpus(source, tmp_path / "state", tagger, manifest, **options)) as corpus:
        check_corpus(corpus, expected_texts, manifest)
        assert (corpus.tagged_record_count, corpus.fraction_read) == (len(expected_texts), 1.0)
    return tagger.text_count


def test_second_run_neither_tags_nor_parses(source_path, tmp_path, monkeypatch):
    assert run_and_count_tagged(source_path, tmp_path) == len(TEXTS)
    monkeypatch.delattr(FileSource, "iter_blocks")
    next_run = msgspec.structs.replace(MANIFEST, run_salt=b"n" * 32)
    assert run_and_count_tagged(source_path, tmp_path, manifest=next_run) == 0


def test_keys_of_another_identity_are_never_used(source_path, tmp_path):
    other_key = msgspec.structs.replace(MANIFEST, public_key=b"q" * 32)
    run_and_count_tagged(source_path, tmp_path)
    (first_path,) = tmp_path.glob("state/*/keys-*")
    assert run_and_count_tagged(source_path, tmp_path, manifest=other_key) == len(TEXTS)
    assert run_and_count_tagged(source_path, tmp_path) == 0
    (second_path,) = set(tmp_path.glob("state/*/keys-*")) - {first_path}
    shutil.copy(first_path, second_path)
    assert run_and_count_tagged(source_path, tmp_path, manifest=other_key) == len(TEXTS)


def test_other_options_do_not_reuse_the_index(tmp_path):
    (tmp_path / "a.csv").write_text("title,text\na,b\n")
    run_and_count_tagged(tmp_path / "a.csv", tmp_path, ["b"])
    run_and_count_tagged(tmp_path / "a.csv", tmp_path, ["a"], text_field="title")


def test_moved_split_and_converted_records_are_not_tagged_again(source_path, tmp_path):
    run_and_count_tagged(source_path, tmp_path)
    assert run_and_count_tagged(source_path.rename(tmp_path / "b.jsonl"), tmp_path) == 0
    (tmp_path / "c.txt").write_text("\r\n".join(TEXTS[777:]))
    parts = [write_json_lines(source_path, TEXTS[:777]), tmp_path / "c.txt"]
    assert run_and_count_tagged(parts, tmp_path) == 0
    run_and_count_tagged(parts[:1], tmp_path, TEXTS[:777])
    assert run_and_count_tagged(parts, tmp_path) == 0


@pytest.mark.parametrize("padding", ["", "x" * 3000])
def test_edit_tags_only_nearby_records(tmp_path, padding):
    texts = [text + padding for text in TEXTS[:1000]]
    run_and_count_tagged(write_json_lines(tmp_path / "a.jsonl", texts), tmp_path, texts)
    for edited_texts in (["new", *texts], [*texts, "new"], texts[:500] + texts[501:]):
        path = write_json_lines(tmp_path / "a.jsonl", edited_texts)
        assert run_and_count_tagged(path, tmp_path, edited_texts) <= 2 * MAX_CHUNK_RECORDS


def replace_keeping_size_and_mtime(path, old, new):
    status = path.stat()
    path.write_bytes(path.read_bytes().replace(old, new))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_change_between_runs_is_found_despite_equal_size_and_mtime(source_path, tmp_path):
    run_and_count_tagged(source_path, tmp_path)
    replace_keeping_size_and_mtime(source_path, b"record 1000", b"RECORD 1000")
    assert run_and_count_tagged(source_path, tmp_path, [*TEXTS[:1000], "RECORD 1000", *TEXTS[1001:]]) > 0


def test_change_during_a_run_is_detected(source_path, tmp_path):
    with closing(open_corpus(source_path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        replace_keeping_size_and_mtime(source_path, b"record 1000", b"RECORD 1000")
        with pytest.raises(InputError, match=r"a\.jsonl:1001: the file has changed"):
            corpus.read_records(np.array([5, 1000]))
        assert corpus.read_records(np.array([5], np.uint32)).texts == [TEXTS[5]]
        source_path.write_bytes(b"")
        with pytest.raises(InputError, match="has changed"):
            corpus.read_records(np.array([5]))


def test_deleted_file_and_changed_sequence_are_detected(source_path, tmp_path):
    rows = [{"text": "a"}, {"text": "b"}]
    with (
        closing(open_corpus(source_path, tmp_path / "1")) as files,
        closing(open_corpus(rows, tmp_path)) as sequence,
    ):
        collect_tags(files)
        collect_tags(sequence)
        source_path.unlink()
        rows[:] = [{"text": "c"}]
        for corpus, index in [(files, 0), (sequence, 0), (sequence, 1)]:
            with pytest.raises(InputError, match="tagged"):
                corpus.read_records(np.array([index]))


def test_spool_damaged_during_a_run_is_detected(tmp_path):
    (tmp_path / "a.txt").write_text("original")
    with closing(open_corpus(tmp_path / "a.txt", tmp_path / "state")) as corpus:
        collect_tags(corpus)
        replace_keeping_size_and_mtime(tmp_path / "state/tag-cache/records.log", b"original", b"modified")
        with pytest.raises(CorruptionError, match=r"a\.txt:1"):
            corpus.read_records(np.array([0]))
    assert run_and_count_tagged(tmp_path / "a.txt", tmp_path, ["original"]) == 0


@pytest.mark.parametrize("seed", range(5))
def test_truncated_or_damaged_cache_is_rebuilt(tmp_path, seed):
    generator = random.Random(seed)
    (tmp_path / "data").mkdir()
    for index, name in enumerate(["a.jsonl", "b.jsonl.gz", "c.jsonl"]):
        invalid_lines = {"3": "not JSON\n", "7": '{"text":"\xe9"}\n'}
        lines = [f'{{"text":"{text}"}}\n' + invalid_lines.get(text[-1], "") for text in TEXTS[index::3][:200]]
        data = "".join(lines).encode("latin-1")
        (tmp_path / "data" / name).write_bytes(gzip.compress(data) if name.endswith("gz") else data)
    expected_texts = [text for index in range(3) for text in TEXTS[index::3][:200]]
    for _ in range(12):
        with closing(open_corpus(tmp_path / "data", tmp_path / "state", skip_invalid=True)) as corpus:
            check_corpus(corpus, expected_texts)
            assert corpus.invalid_record_count == 120
        path = generator.choice(sorted(tmp_path.glob("state/*/*.log")))
        data = bytearray(path.read_bytes())
        offset = generator.randrange(generator.choice([64, len(data), len(data)]))
        data[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(data[:offset] if generator.random() < 0.5 else data)


def tag_until_killed(source_path, state_directory):
    async def consume_tags():
        record_count = 0
        async for tags in open_corpus(source_path, state_directory).iter_tags():
            record_count += len(tags)
            if record_count >= 1000:
                os.kill(os.getpid(), signal.SIGKILL)

    asyncio.run(consume_tags())


def test_tagging_resumes_after_sigkill(source_path, tmp_path):
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=tag_until_killed, args=(source_path, tmp_path / "state"))
    process.start()
    process.join()
    assert process.exitcode == -signal.SIGKILL
    assert run_and_count_tagged(source_path, tmp_path) <= len(TEXTS) - 1000


def test_newer_cache_is_refused_and_left_untouched(source_path, tmp_path):
    run_and_count_tagged(source_path, tmp_path)
    path, data = tmp_path / "state/tag-cache/records.log", encode_file_header(FORMAT_VERSION + 1) + b"future"
    path.write_bytes(data)
    with pytest.raises(FormatVersionError):
        open_corpus(source_path, tmp_path / "state")
    assert path.read_bytes() == data


def test_state_directory_is_private_and_locked(source_path, tmp_path):
    with closing(open_corpus(source_path, tmp_path / "state")), pytest.raises(InputError, match="in use"):
        open_corpus(source_path, tmp_path / "state")
    run_and_count_tagged(source_path, tmp_path)
    assert {path.stat().st_mode & 0o077 for path in [tmp_path / "state", *tmp_path.glob("state/**/*")]} == {0}


def test_duplicates_within_a_window_are_tagged_once(tmp_path):
    texts, tagger = ["a", "b", "c"] * 300, FakeTagger()
    with closing(
        open_corpus(write_json_lines(tmp_path / "a.jsonl", texts), tmp_path / "state", tagger)
    ) as corpus:
        check_corpus(corpus, texts)
    assert tagger.calls
    assert all(len(call) == len(set(call)) for call in tagger.calls)


def test_many_files_use_a_bounded_number_of_descriptors(tmp_path):
    texts = TEXTS[: 3 * MAX_OPEN_FILES]
    paths = [write_json_lines(tmp_path / f"{index}.jsonl", [text]) for index, text in enumerate(texts)]
    initial_count = psutil.Process().num_fds()
    with closing(open_corpus(paths, tmp_path / "state")) as corpus:
        check_corpus(corpus, texts)
        assert corpus.read_records(np.arange(100)).texts == texts[:100]
        assert corpus.locate_records([300]) == [(str(paths[300]), 1)]
        assert psutil.Process().num_fds() <= initial_count + MAX_OPEN_FILES + 4
    assert psutil.Process().num_fds() <= initial_count


def test_empty_batch_is_valid_and_an_unyielded_index_is_not(source_path, tmp_path):
    with closing(open_corpus(source_path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        assert corpus.read_records(np.array([], np.int64)).texts == []
        for index in (-1, len(TEXTS)):
            with pytest.raises(InvariantError):
                corpus.read_records(np.array([index]))


class ReversingTagger(FakeTagger):
    """Answers the first calls only when the maximum is in flight, and then the last one first."""

    def __init__(self):
        super().__init__()
        self.waiters = []

    async def compute_record_keys(self, texts):
        if len(self.waiters) < SMALL_SETTINGS.max_concurrent_windows:
            index = len(self.waiters)
            self.waiters.append(asyncio.Event())
            if len(self.waiters) < SMALL_SETTINGS.max_concurrent_windows:
                await self.waiters[index].wait()
            if index:
                self.waiters[index - 1].set()
        return await super().compute_record_keys(texts)


def test_calls_overlap_and_tags_stay_in_order(source_path, tmp_path):
    with closing(open_corpus(source_path, tmp_path / "state", ReversingTagger())) as corpus:
        check_corpus(corpus, TEXTS)


def test_tagging_continues_while_the_consumer_waits(source_path, tmp_path):
    async def read_first_window(corpus):
        async with aclosing(corpus.iter_tags()) as windows, asyncio.timeout(60):
            assert len(await anext(windows)) <= MAX_CHUNK_RECORDS
            while not corpus.is_tagging_complete:
                await asyncio.sleep(0.01)

    with closing(open_corpus(source_path, tmp_path / "state")) as corpus:
        asyncio.run(read_first_window(corpus))
        assert corpus.tagged_record_count == len(TEXTS)


def test_closing_the_iterator_stops_a_blocked_tagger(source_path, tmp_path):
    class BlockingTagger(FakeTagger):
        async def compute_record_keys(self, texts):
            if self.calls:
                await asyncio.Event().wait()
            return await super().compute_record_keys(texts)

    async def read_first_window(corpus):
        async with aclosing(corpus.iter_tags()) as windows:
            await anext(windows)
        assert asyncio.all_tasks() == {asyncio.current_task()}

    with closing(open_corpus(source_path, tmp_path / "state", BlockingTagger())) as corpus:
        asyncio.run(read_first_window(corpus))


def test_tagger_error_reaches_the_consumer(source_path, tmp_path):
    class RefusingTagger(FakeTagger):
        async def compute_record_keys(self, texts):
            raise QuotaExceededError("quota")

    corpus = open_corpus(source_path, tmp_path / "state", RefusingTagger())
    with closing(corpus), pytest.raises(QuotaExceededError):
        collect_tags(corpus)


def test_invalid_record_stops_every_run_before_its_window(tmp_path):
    paths = [
        write_json_lines(tmp_path / "a.jsonl", TEXTS),
        write_json_lines(tmp_path / "b.jsonl", ["a", None]),
    ]
    for _ in range(2):
        with closing(open_corpus(paths, tmp_path / "state")) as corpus:
            with pytest.raises(InputError, match=r"b\.jsonl:2"):
                collect_tags(corpus)
            assert corpus.tagged_record_count <= len(TEXTS)


def test_distinct_count_compares_both_words(tmp_path):
    keys = np.random.default_rng(0).integers(20, size=(1000, 2), dtype=np.uint64) << np.uint64(59)
    expected_count = len(set(map(tuple, keys.tolist())))
    assert (
        count_distinct_keys(lambda: [keys[:600].tobytes(), keys[600:].tobytes()], 1000, 300, tmp_path)
        == expected_count
    )


def test_cancellation_interrupts_a_scan_that_finds_no_record(tmp_path):
    class EndlessInvalidRows:
        def __len__(self):
            return 2**40

        def __getitem__(self, index):
            return {}

    async def cancel_scan(corpus):
        async with asyncio.timeout(0.05):
            await anext(corpus.iter_tags())

    with closing(open_corpus(EndlessInvalidRows(), tmp_path, skip_invalid=True)) as corpus:
        with pytest.raises(TimeoutError):
            asyncio.run(cancel_scan(corpus))
        assert not corpus.is_tagging_complete


def test_keys_cached_by_the_first_release_are_reused(tmp_path):
    """Commit 4c48f5f wrote these bytes for the two texts and MANIFEST."""
    (tmp_path / "state/tag-cache").mkdir(parents=True)
    (tmp_path / "state/tag-cache/keys-ebce895871f6b284.log").write_bytes(
        bytes.fromhex(
            "424f4445474154430100000000000000f86b8c4fb2bccdd46debbbc4c6e3e5121e000000000000002000000000"
            "0000009193c410d3dbc380a9b806f902725d2d5624107b20cfbc977aee823b10ed779acb91f1cde392fee172f9"
            "51744df79883c13e4279980fe3f262ea93047f84"
        )
    )
    texts = ["first\r\n", "caf\u00e9"]
    assert run_and_count_tagged(write_json_lines(tmp_path / "a.jsonl", texts), tmp_path, texts) == 0


def test_the_cache_may_be_deleted_while_it_is_in_use(tmp_path):
    texts = TEXTS + TEXTS[:1] * 300
    with closing(open_corpus(write_json_lines(tmp_path / "a.jsonl", texts), tmp_path / "state")) as corpus:
        shutil.rmtree(tmp_path / "state")
        check_corpus(corpus, texts)


@pytest.mark.parametrize("record_count", [100, len(TEXTS)])  # Below and above `max_resident_entries`.
def test_an_older_index_that_is_copied_over_the_open_one_yields_no_text(tmp_path, record_count):
    source_path, index_path = tmp_path / "a.txt", tmp_path / "state/tag-cache/records.log"
    texts = TEXTS[:record_count]
    old_texts = [*texts[:-1], texts[-1].upper()]
    source_path.write_text("\n".join(old_texts))
    with closing(open_corpus(source_path, tmp_path / "state")) as corpus:
        check_corpus(corpus, old_texts)
    old_index = index_path.read_bytes()
    source_path.write_text("\n".join(texts))
    with closing(open_corpus(source_path, tmp_path / "state")) as corpus:
        check_corpus(corpus, texts)
        index_path.write_bytes(index_path.read_bytes())
        assert corpus.read_records(np.arange(record_count)).texts == texts
        index_path.write_bytes(old_index)
        with pytest.raises(CorruptionError):
            corpus.read_records(np.arange(record_count))
