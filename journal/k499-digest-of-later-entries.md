# K499: `audit` reported healthy ledger replicas as divergent

**Found by** a model testing the core. With a schedule and rising norms, the first audit failed, once naming all three replicas. Its runbook would have removed the ledger.

**Cause.** `encode_parts` yields to the event loop, and encoded only a list of mutable fields before it did. `sample_learning_rates` was missing from that list, so a digest or a checkpoint could hold it from a later index.

**Fix.** The list is gone. Every field is encoded before the first `await`, except the sessions and feeds, which are copied then. The bytes are the same.

**Tests.** `tests/ledger/test_concurrent_encoding.py` changes each field of `LiveState` during the encoding.

**Cost.** Not measured. The same fields are encoded, some of them earlier.
