# K171: The Node.js example exited after an outage of 120 s

Suspected from reading the code, and reproduced by the first test. One deadline ended all retries, whatever their cause.

**Fix.** It retries for ever and logs the cause every 20 s, with one background renewal at a time. It still exits if it has trusted no server for 120 s, and now at once if its own certificate has expired.

**Tests.** `test_node_client_retries_through_a_long_outage_and_logs_the_cause` and `test_node_client_exits_if_it_trusts_no_server`. **Cost.** None.
