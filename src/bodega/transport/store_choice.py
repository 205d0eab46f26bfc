"""Every choice of the store that a transfer uses. The caller tries the ranked stores in order."""

from collections.abc import Collection, Sequence

from bodega.transport.router import Router


def rank_replica_stores(
    router: Router, stores: Sequence[str], holders: Sequence[str], suspects: Collection[str]
) -> list[str]:
    """Put first the zones without one of `holders`, of which the first is the store that sends the copy.

    Aggregators and members then find a copy in their own zone. The uploader's `suspects` come last.
    """
    processes = router.topology.processes
    zones = {store: processes[store].zone for store in (*stores, *holders, *suspects) if store in processes}
    holder_zones = [zones.get(store) for store in holders]
    suspect_zones = {zones.get(store) for store in suspects}

    def compute_rank(store: str) -> tuple[bool, ...]:
        zone = zones.get(store)
        return store in suspects, zone == holder_zones[0], zone in suspect_zones, zone in holder_zones

    return router.health.rank_peers(sorted(stores, key=compute_rank))
