# K721: a stall of 5 s made a new node lose its peers' settings

**Found by** `test_added_and_replaced_nodes_get_the_settings_of_their_peers`, which failed once on overloaded cores: no node's settings could be read, although three nodes ran.
That run's errors were not logged, and 16 further runs under load passed. Stopping the servers or the command for 6 s gives the same result, and 4 s does not.

**Cause.** Each process was asked once, with the default timeout of 5 s. A timeout counts as a node that is down ([K474](../docs/known-bugs.md)), whose edits are not inherited.

**Fix.** The call has 20 s. A node that stalls for longer still counts as down, and the command names it.

**Cost.** `node add`, `node replace`, `restore` and the next run wait up to 15 s longer for a remote process that accepts connections but does not answer.

**Test.** `test_settings_are_read_from_a_node_that_stalls_beyond_the_default_timeout`.
