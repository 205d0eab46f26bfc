# K78: `status` reported an outage of a cluster that served

`test_a_run_survives_faults_and_a_move_of_its_directory` failed now and then at a `status` call; a model testing on overloaded cores reproduced it. With seven copies
on three cores it failed in 2 of 14 runs.

**Cause.** One poll of 1.5 s decided. That time included a TLS handshake with every process, so on a busy host all of them were "not responding". A poll could also fall into a
change of leader: one failure said "Waiting for the ledger's events: shard-2".

**Fix.** The command keeps its connections, and polls again for 5 s while the cluster does not serve or a count is unknown. A cluster that serves, or is wholly stopped, is reported at once.
The test that failed is unchanged. A model testing the operator's tools later saw the same false outage in `up --detach`, which connected anew for each poll.
That wait, which `node add`, `node replace` and `audit` share, now keeps its connections until the topology changes. The dashboard still connects for each poll.

**Test.** `test_handshakes_that_outlast_a_poll_are_no_outage`. **Cost.** `status` takes 5 to 8 s longer during a real outage.
