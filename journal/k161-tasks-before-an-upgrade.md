# K161: After an upgrade, the old clients' tasks halved every share

**Found by** a model testing the upgrade of a `mean` run. Once, 11 of 720 shares of twelve members were below 1/21 of 1/12, the least 0.0028.

**Cause.** The tasks of the 0.3.0 clients counted until their leases ended, since those have no [`slot_id`](k27-task-without-own-update.md). With corpora large enough for the new clients to start at once,
their nominal shares were 1/24. That run's logs are gone, but 0.0028 is within the lateness penalty of 1/24 and beyond that of 1/12.

**Fix.** The log entry that starts rule version 4 ends all running tasks. Their clients speak an earlier protocol, and cannot submit. The same run then had nominal shares of 1/12.

**Test.** `test_upgrade_ends_the_running_tasks_and_an_election_does_not` in `tests/ledger/test_format_3_replay.py`. **Cost.** None known.
