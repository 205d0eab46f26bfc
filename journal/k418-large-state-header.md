# K418: an aggregator could not parse its own state

Found by a model testing unusual models.

**How it showed.** With 54,000 small tensors, a restarted aggregator failed at every start, and accepted updates stayed out of
the model.

**Cause.** A slice's state has up to three header entries per tensor, but was parsed under the limit for models and updates.

**Fix.** The aggregator parses its state and round state without that limit. Only nodes can upload those blobs.

**Failed attempts.** None. **Cost.** None.

**Tests.** `tests/aggregation/test_large_state_header.py`.
