# K701: `up` succeeded although both key nodes' directories were lost

**Found by** a model reading [K632](k632-up-without-a-key-service.md)'s fix. On one host, `up` said that the cluster serves, and no member could tag.

**Cause.** The roles were checked only after a local process had failed. A process without a directory is never started, so none failed.

**Fix.** If all processes of a role have a loopback address and no node directory, `up` warns and waits until one of them responds, since its directory may have been moved. It fails at its timeout, and the other processes keep running.
The wait follows the delivery of revocations and quotas. Nodes on other machines are not awaited, and neither `audit` nor `node add` waits.

**Cost.** With every key node's directory moved elsewhere on the same host, one of them must start before the timeout of `up --detach`.

**Test.** `test_start_fails_if_all_key_nodes_are_lost_but_not_if_one_runs_elsewhere`.
