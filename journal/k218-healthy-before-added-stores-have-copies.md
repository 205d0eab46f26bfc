# K218: `status` was healthy before added stores had their copies

**Found by** a model testing the core. After a growth from one server to three, only the first had the model. Its disk was lost, and the run with it.

**Cause.** A store counted as caught up after its first pass, when it was still inactive and had nothing to copy.

**Fix.** It must complete a pass under the current topology.

**Test.** `test_added_store_has_not_caught_up_until_it_has_its_copies`.

**Cost.** After each change of topology, `status` is healthy one pass of the stores later.
