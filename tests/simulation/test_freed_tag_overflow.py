"""Takeover when more tags are freed at once than a shard lists."""

import asyncio

from bodega.protocol.shard_messages import TagState
from bodega.simulation.deterministic.processes import ClientProfile
from tests.simulation.scripting import ScriptedMember, create_texts
from tests.simulation.test_consensus_scenarios import check_scenario


def test_busy_client_takes_over_only_the_freed_records_that_dropped_off_the_list():
    async def run_faults(cluster):
        texts, own_texts = create_texts("shared", 20), create_texts("own", 300)
        holders = [await ScriptedMember(cluster).open_session() for _ in range(2)]
        await holders[0].register_texts(texts[:10])
        await holders[0].claim_texts(texts)
        await holders[1].claim_texts(other_texts := create_texts("other", 20))
        survivor = cluster.add_client(ClientProfile(own_texts + texts, delay_seconds_per_record=0.5))
        survivor.start()
        cluster.network.filter_frame = lambda source, destination, frame: b"ListFreedTags" not in frame
        while TagState.CONTESTED in await holders[0].look_up_texts(other_texts):
            await asyncio.sleep(0.1)
        cluster.clear_faults()
        await asyncio.sleep(10)
        assert TagState.UNCLAIMED not in await holders[0].look_up_texts(texts)
        assert TagState.UNCLAIMED in await holders[0].look_up_texts(own_texts)
        survivor.kill()

    check_scenario(run_faults, lease_seconds=10.0, settings={"shard": {"max_retained_freed_tags": 5}})
