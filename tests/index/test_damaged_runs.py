"""A damaged run gives CorruptionError or the right answer, never a wrong one."""

import asyncio

import msgspec
import numpy as np
import pytest

from bodega.index.run_format import PADDING_BYTES
from bodega.index.tag_index import IndexKind, IndexSettings
from bodega.protocol.errors import CorruptionError, FormatVersionError
from tests.index.index_harness import SMALL_SETTINGS, open_index, overwrite_bytes
from tests.index.tag_samples import generate_tags

TAG_COUNT = 300
TAGS = generate_tags("uniform", 2 * TAG_COUNT, np.random.default_rng(0))
EXPECTED_VALUES = [7] * TAG_COUNT + [0] * TAG_COUNT


def write_run(directory, kind=IndexKind.DONE, run_count=1):
    async def write_index():
        index = await open_index(directory, kind)
        for tags in np.split(TAGS[:TAG_COUNT], run_count):
            index.add_tags(tags, 7)
            manifest = await index.flush_memtable()
        await index.close()
        return manifest

    manifest = asyncio.run(write_index())
    return manifest, directory / manifest.file_names[0]


def choose_damage(original, generator):
    """Return an offset and new bytes: a flipped bit, zeros, noise or a misplaced write."""
    size = int(generator.integers(1, 200))
    offset, source = generator.integers(len(original) - PADDING_BYTES - size + 1, size=2).tolist()
    return offset, [
        bytes([original[offset] ^ 1 << int(generator.integers(8))]),
        bytes(size),
        generator.bytes(size),
        original[source : source + size],
    ][generator.integers(4)]


@pytest.mark.parametrize("filter_step_bytes", [64, 2**20], ids=["mapped_filter", "resident_filter"])
@pytest.mark.parametrize("kind", IndexKind)
def test_random_damage_is_detected(tmp_path, kind, filter_step_bytes):
    manifest, path = write_run(tmp_path, kind)
    original = path.read_bytes()
    settings = IndexSettings(filter_step_bytes=filter_step_bytes)
    generator = np.random.default_rng(filter_step_bytes)

    async def read_everything():
        index = await open_index(tmp_path, kind, manifest, settings)
        try:
            values = await index.lookup_values(TAGS)
        except CorruptionError:
            pass
        else:
            assert values.tolist() == EXPECTED_VALUES
        try:
            list(index.iter_entries())
        finally:
            await index.close()

    async def run_scenario():
        for _ in range(400):
            offset, data = choose_damage(original, generator)
            if data != original[offset : offset + len(data)]:
                overwrite_bytes(path, offset, data)
                with pytest.raises(CorruptionError, match=path.name):
                    await read_everything()
                overwrite_bytes(path, 0, original)

    asyncio.run(run_scenario())


def test_every_flipped_bit_is_detected(tmp_path):
    manifest, path = write_run(tmp_path, IndexKind.REGISTRANTS, run_count=6)
    original = path.read_bytes()
    manifest = msgspec.structs.replace(manifest, runs=manifest.runs[:1])
    index = asyncio.run(open_index(tmp_path, IndexKind.REGISTRANTS, manifest))
    for offset in range(64, len(original) - PADDING_BYTES):
        for bit in range(8):
            overwrite_bytes(path, offset, bytes([original[offset] ^ 1 << bit]))
            with pytest.raises(CorruptionError):
                list(index.iter_entries())
        overwrite_bytes(path, 0, original)


@pytest.mark.parametrize("damage", ["missing", "empty", "truncated", "extended", "other_run"])
def test_open_refuses_a_wrong_file_and_deletes_nothing(tmp_path, damage):
    manifest, path = write_run(tmp_path, run_count=2)
    original = path.read_bytes()
    other_run = (tmp_path / manifest.file_names[1]).read_bytes()
    path.unlink()
    if damage != "missing":
        contents = {"empty": b"", "truncated": original[:-1], "extended": original + b"x"}
        path.write_bytes(contents.get(damage, other_run))
    (tmp_path / "done-00000099.run").touch()
    with pytest.raises(CorruptionError, match=path.name):
        asyncio.run(open_index(tmp_path, IndexKind.DONE, manifest))
    assert (tmp_path / "done-00000099.run").exists()


def test_newer_format_is_refused_and_left_untouched(tmp_path):
    manifest, path = write_run(tmp_path)
    newer = msgspec.structs.replace(manifest, format_version=manifest.format_version + 1, runs=())
    with pytest.raises(FormatVersionError):
        asyncio.run(open_index(tmp_path, IndexKind.DONE, newer))
    assert path.exists()


@pytest.mark.parametrize(
    ("run_count", "scrub_interval_seconds"), [(1, 0.001), (3, 1000)], ids=["scrub", "merge"]
)
def test_maintenance_finds_damage_that_no_lookup_reads(tmp_path, run_count, scrub_interval_seconds):
    manifest, path = write_run(tmp_path, run_count=run_count)
    overwrite_bytes(path, path.stat().st_size - 100, b"damage")
    settings = msgspec.structs.replace(
        SMALL_SETTINGS, step_entry_count=50, scrub_interval_seconds=scrub_interval_seconds
    )

    async def run_scenario():
        index = await open_index(tmp_path, IndexKind.DONE, manifest, settings)
        with pytest.raises(CorruptionError, match=path.name):
            await asyncio.wait_for(index.run_maintenance(), 120)
        assert not index.needs_checkpoint
        await index.close()

    asyncio.run(run_scenario())
