# K4: the audit of a backup served the members

A model testing the operator's tools audited a cold copy while a member waited for the stopped cluster. The member got 2,000 records confirmed by the copy, and the run had none of them.

**Cause.** The audit started the copy's gateways, which have the run's addresses and certificates.

**Fix.** It starts only registries and stores, which refuse members. It holds the gateways' ports itself, since a gateway of the original directory would forward to the copy's registries.
It no longer starts aggregators, delivers revocations or adds gateways, and it stops its processes after SIGINT or SIGTERM too.

A model testing the first version killed the audit with SIGKILL. Its registries lived on, the ports were free, and repeated attempts of `up` passed them an update. The registries and stores now inherit the sockets.

A later tester audited a backup beside the live cluster, whose servers had all been replaced. The audit learned the live topology from the aggregator, which still had the backup's port, checked the live run, and saved that topology in the backup.
Now the audit refuses if any of the copy's ports is taken, and no command saves a topology in a local directory from which nothing runs.

**Tests.** `test_the_audit_of_a_stopped_cluster_serves_no_member`, `test_a_backup_neither_audits_nor_follows_the_running_cluster`. **Cost.** None known. Since [K255](k255-audit-forks-a-backup.md), the audit runs on a temporary copy, so the backup's data does not change.
