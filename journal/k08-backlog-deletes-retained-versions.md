# K8: a backlog or rejected uploads deleted the retained versions

**Found by** models testing model versions and the protocol. A 25 s outage of the aggregator on a small disk deleted every earlier version.
So did a client that repeated a rejected first chunk, with 3.7 GiB free.

**Cause.** Eviction began at the free space at which uploads stop, and each eviction admitted more updates. A discarded upload never
returned its reservation, so the collector also acted on a false count.

**Fix.** A store never evicts a retained version; it refuses updates. A discarded upload returns its reservation. When the disk stops the
run, the store deletes its third copies, but only those that both receipt stores confirm at that moment (`store/space_recovery.py`).

That alone stopped a faultless run on a small disk, as a model reviewing it showed: the retention grew into the room for updates, also after `model forget`.
So a store reports when it is within 256 MiB and two versions of its limits. The ledger then keeps the number of retained versions, at least four,
and each new one replaces one by the usual rule (`test_retention_stops_growing_while_a_store_is_low_on_space`).

Evicting only when the next version does not fit was considered and dropped. Updates leave room for that version (K74). If the room is gone
anyway, either another program has filled the disk, which must cost no data, or the disk cannot hold the documented retention, and
uploads would be refused right after the eviction.

**Tests.** In `tests/store/test_disk_space.py`: `test_full_disk_deletes_only_third_copies_that_the_receipt_stores_confirm` and
`test_rejected_upload_returns_its_reservation`.

**Cost.** On a disk too small for four versions, uploads wait until the operator adds space.
