# K500: `check-stop` approved the stop of the stores with the only model

Found by a model testing the runbooks.

**How it showed.** During a removal, `check-stop` and `drain` called the retiring stores safe to stop, before the others had
their blobs.

**Cause.** The stores were checked only if an active one was to stop.

**Fix.** They are also checked if a responding, retiring store is to stop.

**Gateways.** A model testing upgrades drained the machines of all gateways at once, because `drain` skipped gateways. A gateway now
records the drain, but reports no defect, so its members [stay until it stops](rolling-upgrades.md#draining). Gateways of 0.5.0 and earlier
refuse the request, so they are skipped, and the command names each node without a recorded drain.

**Failed attempts.** None. **Cost.** None.

**Tests.** `tests/cluster/test_stop_safety.py`, and `test_two_gateway_machines_of_two_are_never_both_drained`.
