# K18: the documented backup could not replace or add a node

A model testing the operator's tools restored `cluster.toml` and `members.toml`. `node replace` then failed on the missing `nodes/`, and for an aggregator on the initial model.

**Fix.** The directory is created, and the initial model is copied only if it is there. An aggregator reads it only to publish version 0.

**Test.** `tests/cluster/test_backup.py`. **Cost.** None. A run that has never published version 0 still needs the file.
