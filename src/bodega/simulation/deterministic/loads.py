"""The members of the random scenario: what each one holds, how fast it trains, and when it starts."""

import itertools
import random

import msgspec

from bodega.client.settings import ClientSettings
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.processes import ClientProfile

_MAX_DOCUMENT_LENGTH = 30
_MIRRORED_TEXT_COUNT = 600
_SLOW_MIRROR_SECONDS_PER_RECORD = 0.25


def choose_load(shape: ClusterShape, seed: int) -> ClusterShape:
    return msgspec.structs.replace(
        shape, has_passages=seed % 19 in (12, 13, 15), has_unequal_mirrors=seed % 19 in (15, 16, 17)
    )


def start_members(cluster: SimulatedCluster, phase_seconds: float) -> None:
    generator = cluster.random
    client_count = generator.randint(6, 40) if generator.random() < 0.2 else generator.randint(2, 5)
    max_text_count = min(150, 20 + 750 // client_count)
    cluster.clear_faults()
    shared_texts = [f"shared {number}" for number in range(generator.randint(10, 200))]
    cluster.start_prober(shared_texts[:40])
    for number in range(client_count):
        texts = [f"client {number} record {index}" for index in range(generator.randint(0, max_text_count))]
        texts += generator.choices(shared_texts, k=generator.randint(10, max_text_count))
        generator.shuffle(texts)
        document_lengths = None
        if cluster.shape.has_passages:
            # Other editions of shared documents: they start and end elsewhere, and lack some passages.
            start = generator.randrange(len(shared_texts))
            edition = shared_texts[start : start + max_text_count]
            texts += [text for text in edition if generator.random() < 0.9]
            document_lengths = _choose_document_lengths(generator, len(texts))
        profile = ClientProfile(
            texts,
            records_per_update=generator.choice((3, 10, 40)),
            batch_size=generator.choice((1, 4, 16)),
            delay_seconds_per_record=generator.uniform(0.3, 1.2) * phase_seconds / len(texts),
            settings=ClientSettings(
                claim_tag_count=generator.choice((5, 30, 1000)), unique_first=generator.random() < 0.5
            ),
            document_lengths=document_lengths,
        )
        cluster.loop.call_later(
            generator.choice((0, generator.uniform(0, 15))), cluster.add_client(profile).start
        )
    if cluster.shape.has_unequal_mirrors:
        _start_unequal_mirrors(cluster)


def _choose_document_lengths(generator: random.Random, passage_count: int) -> list[int]:
    bounds = [0]
    while bounds[-1] < passage_count:
        bounds.append(min(passage_count, bounds[-1] + generator.randint(1, _MAX_DOCUMENT_LENGTH)))
    return [stop - start for start, stop in itertools.pairwise(bounds)]


def _start_unequal_mirrors(cluster: SimulatedCluster) -> None:
    """The fast mirror is down for long enough that the slow one takes minutes of its own training over."""
    generator, loop = cluster.random, cluster.loop
    texts = [f"mirrored {number}" for number in range(_MIRRORED_TEXT_COUNT)]
    lengths = _choose_document_lengths(generator, len(texts)) if cluster.shape.has_passages else None
    fast_seconds = _SLOW_MIRROR_SECONDS_PER_RECORD / generator.uniform(8, 20)
    fast = cluster.add_client(ClientProfile(texts, len(texts), 10, fast_seconds, document_lengths=lengths))
    slow = cluster.add_client(
        ClientProfile(texts, 20, 4, _SLOW_MIRROR_SECONDS_PER_RECORD, document_lengths=lengths)
    )
    kill_seconds = generator.uniform(4, 7)
    loop.call_soon(fast.start)
    loop.call_later(generator.uniform(1, 3), slow.start)
    loop.call_later(kill_seconds, fast.kill)
    loop.call_later(kill_seconds + generator.uniform(15, 20), fast.start)
