"""Random operations, compared with a dict."""

import asyncio

import msgspec
import numpy as np
import pytest

from bodega.index.tag_index import IndexKind, IndexManifest, IndexSettings
from tests.index.index_harness import add_to_model, lookup_in_model, maintain_index, open_index
from tests.index.tag_samples import DISTRIBUTIONS, generate_tags, list_keys, view_unaligned


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("kind", IndexKind)
@pytest.mark.parametrize("seed", range(2))
def test_random_operations_and_restarts_match_a_dict(tmp_path, distribution, kind, seed):
    generator = np.random.default_rng(seed)
    pool = generate_tags(distribution, 12_000, generator)

    def choose_chunk(model):
        size = generator.integers(200)
        if kind is IndexKind.DONE:
            return pool[len(model) : len(model) + size], int(
                generator.integers(1, 2 ** generator.integers(1, 63))
            )
        return pool[generator.integers(5000, size=size)], int(generator.choice([1, 1, 1, 2, 65534, 65535]))

    async def run_scenario():
        manifest, saved_model, merge_count = None, {}, 0
        for _ in range(4):
            model = dict(saved_model)
            index = await open_index(tmp_path, kind, manifest, seed=int(generator.integers(2**63)))
            async with maintain_index(index):
                for _ in range(30):
                    tags, value = choose_chunk(model)
                    index.add_tags(view_unaligned(tags), value)
                    add_to_model(model, tags, value)
                    action = generator.integers(10)
                    if action < 5:
                        flush, flushed_model = index.flush_memtable(), dict(model)
                        tags, value = choose_chunk(model)
                        index.add_tags(tags, value)
                        add_to_model(model, tags, value)
                        encoded = msgspec.msgpack.encode(await flush)
                        if action < 4:
                            manifest = msgspec.msgpack.decode(encoded, type=IndexManifest)
                            saved_model = flushed_model
                            index.delete_retired_files(manifest)
                    elif action == 5:
                        index.disable_lookups()
                        await index.enable_lookups()
                    sample = pool[generator.integers(len(pool), size=500)]
                    assert (await index.lookup_values(sample)).tolist() == lookup_in_model(model, sample)
            assert (await index.lookup_values(pool)).tolist() == lookup_in_model(model, pool)
            tags, values = map(np.concatenate, zip(*index.iter_entries(), strict=True))
            assert sorted(values.tolist()) == sorted(model.values())
            if kind is IndexKind.DONE:
                assert dict(zip(list_keys(tags), values.tolist(), strict=True)) == model
                assert index.tag_count == len(model)
            merge_count += index.get_metrics()["merge_count"]
            await index.close()
        assert merge_count > 0

    asyncio.run(run_scenario())


@pytest.mark.parametrize("distribution", ["uniform", "equal_first_word"])
@pytest.mark.parametrize("kind", IndexKind)
def test_large_run_drops_key_bytes_and_finds_every_tag(tmp_path, kind, distribution):
    tag_count = 600_000
    tags = generate_tags(distribution, tag_count + 50_000, np.random.default_rng(1))

    async def run_scenario():
        # 2**16 buckets or more imply two bytes of each key.
        index = await open_index(tmp_path, kind, settings=IndexSettings(small_run_bucket_size=8))
        await index.preload_tags([tags[:tag_count]], 300)
        values = await index.lookup_values(tags)
        assert (values[:tag_count] == 300).all()
        assert not values[tag_count:].any()
        streamed_tags = np.concatenate([chunk for chunk, _ in index.iter_entries()])
        assert len(streamed_tags) == tag_count
        assert (await index.lookup_values(streamed_tags) == 300).all()
        await index.close()

    asyncio.run(run_scenario())
