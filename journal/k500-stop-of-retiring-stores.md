# K500: `check-stop` approved the stop of the stores with the only model

Found by a model testing the runbooks.

**How it showed.** During a removal, `check-stop` and `drain` called the retiring stores safe to stop, before the others had
their blobs.

**Cause.** The stores were checked only if an active one was to stop.

**Fix.** They are also checked if a responding, retiring store is to stop. Still open: a gateway records no drain, so the
machines of all gateways can be drained at once.

**Failed attempts.** None. **Cost.** None.

**Tests.** `tests/cluster/test_stop_safety.py`.
