# K455: an unreadable ledger counted as one without exclusions

Found by a model testing backups and exclusions.

**Symptom.** The old ledger answered the first request of `restore` or `init --previous-run`, and then stopped. The command succeeded without a warning, and the new run trained excluded records.

**Cause.** The collector returned an empty list of members both for "nobody may exclude" and for "the ledger did not answer".

**Fix.** `CollectedExclusions.has_all_members` separates the two. If it is false, both commands refuse unless the operator passes `--trust-backup-members` or `--trust-members-file`, and then warn. If shards on this host are unreadable, the ledger's files name the permitted members, so a damaged shard in a run without exclusions needs no confirmation. No other fix was tried.

**Cost.** A short outage during either command makes the operator repeat it.

**Tests.** The first two of `tests/cluster/test_exclusion_inheritance.py`.
