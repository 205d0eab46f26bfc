# K126: `audit` passed with every copy of an accepted update corrupted

A model testing the operator's tools damaged both copies of a pending update before the stores' scrub had reached them. The audit passed, and the export then failed.

**Cause.** It read only the newest model. For other blobs it asked the stores' indexes.

**Fix.** It reads every copy of the pending updates and of the retained versions too.

A model testing the first version of this fix found that a paused store cost 0.5 s per pending update. A store that does not answer is now one finding, and is not asked again.

**Test.** `test_the_bytes_of_a_pending_update_are_checked`. **Cost.** The audit downloads those copies.
