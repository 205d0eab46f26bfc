# K11: `node remove` counted nodes that did not respond

**Found by** a model following up leads. `node remove` took out the only key node that had the key, and said to erase it, while its successor
could not start. With one of four servers dead, it also began to remove a live one, and never finished.

**Cause.** The guard counted the nodes of the topology, whether or not they ran.

**Fix.** `check_successors` refuses a removal unless enough of the remaining nodes of each role respond. A key service responds only with
the run's key. `node add` and `node replace` name `key install` when the new directory has no key.

**Tests.** The tests of removals in `tests/cluster/test_node_guards.py`.

**Cost.** `node remove` first polls every process, for about 5 s if one is silent.
