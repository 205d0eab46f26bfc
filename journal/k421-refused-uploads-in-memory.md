# K421: refused uploads stayed in memory

Found by a model testing the stores.

**How it showed.** Uploads that were refused for their memory grew with each retry.

**Cause.** The chunk was buffered before the refusal, which neither wrote nor discarded it.

**Fix.** The refusal discards the upload.

**Failed attempts.** None. **Cost.** The uploader sends its first chunks again.

**Tests.** `tests/store/test_upload_limits.py`.
