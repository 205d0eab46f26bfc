"""Sweeps the claim window (claim_tag_count and lookahead_seconds) in virtual time.

Production clients are 80 ms from three production servers, and one server is cut off during the run. Half
of the clients are mirrors of one corpus; each of the others shares a third of its records with it.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import statistics

import numpy as np

from bodega import ClientSettings
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.shard_messages import ClaimTags, RegisterTags, TagState, WatchClaims
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario

CLIENT_COUNT = 6
UPDATE_SECONDS = 30
BATCH_SECONDS = 0.08  # Above 0.1 s, AsyncTask pauses for 1 ms after each batch.
UNIQUE_SECONDS = 100  # Of training, in each client that is not a mirror.
MIRROR_SECONDS = 300  # Of training, in the mirrored corpus.
FAULT_SECONDS = (40, 60)  # The start and the end of the fault.
SAMPLE_SECONDS = range(5, 90)  # Every client still has work throughout.
# A lookahead of 0.001 leaves only the minimum of half a claim. The first variant has no window: it claims
# one batch at a time.
VARIANTS = [
    (None, 0.001),
    *((tag_count, 10.0) for tag_count in (100, 300, 1000, 4000, 16_384)),
    *((1000, seconds) for seconds in (0.001, 1.0, 3.0, 30.0)),
]


def create_corpora(generator, records_per_second):
    mirrored = [f"mirrored {index}" for index in range(MIRROR_SECONDS * records_per_second)]
    corpora = [mirrored] * (CLIENT_COUNT // 2)
    unique_count = UNIQUE_SECONDS * records_per_second
    for client in range(CLIENT_COUNT // 2):
        texts = [f"own {client} {index}" for index in range(unique_count)]
        texts += [mirrored[index] for index in generator.choice(len(mirrored), unique_count // 2, False)]
        corpora.append([texts[index] for index in generator.permutation(len(texts))])
    return corpora


def measure_window(records_per_second, tag_count, lookahead_seconds, seed):
    batch_size = round(records_per_second * BATCH_SECONDS)
    settings = ClientSettings(claim_tag_count=tag_count or batch_size, lookahead_seconds=lookahead_seconds)
    corpora = create_corpora(np.random.default_rng(seed), records_per_second)
    figures = {}

    def list_calls(cluster, request_types):
        calls = cluster.recording.history
        return [call for call in calls if isinstance(call.request, request_types) and call.has_succeeded]

    def count_answers(cluster, state):
        return sum(call.response.states.count(state) for call in list_calls(cluster, ClaimTags))

    async def cut_off_server(cluster):
        await asyncio.sleep(FAULT_SECONDS[0])
        node = cluster.find_leader("shard-0").peer.name
        names = [*cluster.nodes, *(client.name for client in cluster.clients)]
        links = {link for name in names if name != node for link in ((name, node), (node, name))}
        cluster.network.blocked_links |= links
        await asyncio.sleep(FAULT_SECONDS[1] - FAULT_SECONDS[0])
        cluster.network.blocked_links -= links

    async def sample_progress(cluster):
        trained_counts, untrained_counts = [], []
        await asyncio.sleep(SAMPLE_SECONDS.start)
        for _ in SAMPLE_SECONDS:
            trained_counts.append(sum(map(len, cluster.recording.trained_texts.values())))
            untrained_counts.append(count_answers(cluster, TagState.WON) - trained_counts[-1])
            await asyncio.sleep(1)
        ideal_count = (len(SAMPLE_SECONDS) - 1) * records_per_second * CLIENT_COUNT
        figures["idle %"] = 100 * (1 - (trained_counts[-1] - trained_counts[0]) / ideal_count)
        figures["untrained claims"] = statistics.mean(untrained_counts) / CLIENT_COUNT

    async def run_clients(cluster):
        cluster.clear_faults()
        await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
        cluster.network.conditions.member_delay_seconds = 0.04
        start_time = cluster.scheduler.now
        for texts in corpora:
            update_size = UPDATE_SECONDS * records_per_second
            profile = ClientProfile(texts, update_size, batch_size, 1 / records_per_second, settings)
            cluster.add_client(profile).start()
        await asyncio.gather(cut_off_server(cluster), sample_progress(cluster))
        await asyncio.wait([client.main_task for client in cluster.clients])
        distinct_count = len(set().union(*corpora))
        figures["contested %"] = 100 * count_answers(cluster, TagState.CONTESTED) / distinct_count
        request_count = len(list_calls(cluster, ClaimTags | RegisterTags | WatchClaims))
        figures["claims per 1,000"] = 1000 * len(list_calls(cluster, ClaimTags)) / distinct_count
        figures["all requests per 1,000"] = 1000 * request_count / distinct_count
        figures["run seconds"] = cluster.scheduler.now - start_time

    shape = ClusterShape(shard_count=3, lease_seconds=30.0, settings={})
    if failures := run_scenario(run_clients, seed, shape).failures:
        raise SystemExit("\n".join(failures))
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[100, 1000], help="records per second")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as pool:
        runs = collections.defaultdict(list)
        for case in [(rate, *variant) for rate in arguments.rates for variant in VARIANTS]:
            runs[case] += [pool.submit(measure_window, *case, seed) for seed in range(arguments.seeds)]
        for (rate, tag_count, lookahead_seconds), futures in runs.items():
            results = [future.result() for future in futures]
            means = (f"{name} {statistics.mean(r[name] for r in results):.2f}" for name in results[0])
            print(
                f"{rate} records/s, {tag_count or 'one batch of'} tags, {lookahead_seconds:g} s: "
                f"{'; '.join(means)}; worst idle % {max(result['idle %'] for result in results):.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
