"""Random histories against a dictionary, with elections, checkpoints, restarts and snapshots."""

import collections
import random

import numpy as np
import pytest

from bodega.protocol.shard_messages import CountDoneTags, TagState
from tests.shard.shard_harness import run_scenario

TAG_COUNT = 3000


class ShardModel:
    def __init__(self):
        self.claims = {}  # Tag number -> (session id, offset).
        self.done = {}  # Tag number -> update number.
        self.granted_counts = {}
        self.freed_count = 0

    def claim_tags(self, session_id, numbers):
        states, offsets = [], []
        for number in numbers:
            if number not in self.done and number not in self.claims:
                self.claims[number] = (session_id, self.granted_counts[session_id])
                self.granted_counts[session_id] += 1
            if number in self.done:
                states.append(TagState.DONE)
            elif self.claims[number][0] == session_id:
                states.append(TagState.WON)
                offsets.append(self.claims[number][1])
            else:
                states.append(TagState.CONTESTED)
        return states, offsets

    def list_held_tags(self, session_id):
        return [number for number, claim in self.claims.items() if claim[0] == session_id]

    def get_state(self, number):
        if number in self.done:
            return TagState.DONE
        return TagState.CONTESTED if number in self.claims else TagState.UNCLAIMED


def merge_offsets(offsets):
    ranges = []
    for offset in sorted(offsets):
        if ranges and ranges[-1][1] == offset:
            ranges[-1][1] += 1
        else:
            ranges.append([offset, offset + 1])
    return ranges


async def run_step(harness, model, generator):
    if len(model.granted_counts) < 4:
        model.granted_counts[await harness.open_session(generator.randint(1, 3))] = 0
    session_id = generator.choice(list(model.granted_counts))
    action = generator.choices(
        ["claim", "accept", "expire", "elect", "save", "restore", "compact"], [20, 5, 2, 1, 1, 1, 2]
    )[0]
    if action == "claim":
        start = generator.randrange(TAG_COUNT - 60)
        numbers = generator.choices(range(start, start + 60), k=generator.randrange(50))
        result = await harness.claim_tags(session_id, numbers)
        assert (result.states, result.offsets) == model.claim_tags(session_id, numbers)
        assert result.receipt.granted_count == model.granted_counts[session_id]
    elif action == "accept" and (held := model.list_held_tags(session_id)):
        count = generator.randint(1, len(held))
        accepted = generator.choice([held, held[:count], generator.sample(held, count)])
        await harness.accept_update(
            session_id, *merge_offsets(model.claims.pop(number)[1] for number in accepted)
        )
        model.done |= dict.fromkeys(accepted, harness.ledger.update_count)
    elif action == "expire":
        await harness.expire_session(session_id)
        del model.granted_counts[session_id]
        for number in model.list_held_tags(session_id):
            del model.claims[number]
            model.freed_count += 1
    elif action == "elect":
        await harness.change_leader()
    elif action == "save":
        await generator.choice(harness.replicas).save_checkpoint()
    elif action == "compact":
        await harness.start_claim_table_rebuild()
    elif action == "restore":
        name = f"snapshot-{generator.getrandbits(64)}"
        (harness.directory / name).mkdir()
        await generator.choice(harness.replicas).export_snapshot(harness.directory / name)
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica(name)


@pytest.mark.parametrize("seed", range(6))
def test_answers_match_the_model(tmp_path, seed):
    async def scenario(harness):
        model, generator = ShardModel(), random.Random(seed)
        for _ in range(500):
            await run_step(harness, model, generator)
        assert await harness.lookup_tags(range(TAG_COUNT)) == list(map(model.get_state, range(TAG_COUNT)))
        first, second = [await replica.compute_state_digest() for replica in harness.replicas]
        assert first == second
        for replica in harness.replicas:
            metrics = replica.get_metrics()
            assert metrics["done_tag_count"] == len(model.done)
            assert metrics["open_claim_tag_count"] == len(model.claims)
            assert metrics["released_tags_total"] == model.freed_count
        counts, has_more = [], True
        while has_more:
            page = await harness.send_request(CountDoneTags(0, len(counts) + 1, 16))
            counts += np.frombuffer(page.counts, "<u4").tolist()
            has_more = page.has_more
        assert dict(enumerate(counts, 1)) == collections.Counter(model.done.values())

    run_scenario(tmp_path, scenario, slice_tag_count=16, checkpoint_log_bytes=160)
