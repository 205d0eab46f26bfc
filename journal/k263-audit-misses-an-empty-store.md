# K263: `audit` passed a backup that lacked a store

A model testing the operator's tools deleted one store's directory in a backup.

**Cause.** The audit reported replicas without data, but the store fetched its blobs from its peers unnoticed.

**Fix.** An active store without files is a finding. A truncated last segment is none: it looks like a third copy that was still being written, and the audit checks the other copies.

**Test.** `test_a_store_without_data_is_a_finding`. **Cost.** None.

**Limits.** A model testing the fix found that a cluster that was never started gets this finding too, and that a store with only its `format` file does not.

**Second fix.** The ledger decides. Without a model version no store is expected to hold anything. With one, a store is a finding if it has no `blobs/`, or an empty one although it signed for the newest version.
