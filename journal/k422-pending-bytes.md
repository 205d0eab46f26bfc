# K422: pending updates exceeded `max_pending_bytes`

Found by a model testing the stores.

**How it showed.** With a tensor that travels exactly, the backlog took ten times its limit.

**Cause.** The limit was divided by the size that the run's encoding gives an update.

**Fix.** A store divides it by the mean size of the pending updates that it holds, if that is larger. The disk reserves still use
the encoding's size.

**Failed attempts.** None. **Cost.** One scan of the pending updates per pass of the collector.

**Tests.** `tests/store/test_upload_limits.py`.
