# K146 and K147: two failing simulator seeds

A model running 1,000 fresh seeds from 71,000,000 found both. No fix has been tried. `test_seed_passes` shows them.

**K146, seed 71000399.** A takeover took 30.2 s outside the outages. The waiting member's `WatchRecords` call began at 17.9 s, just after a server's crash and two incomplete replies, and
returned at 56.4 s. Its claims were answered meanwhile, and both surviving gateways had read the freed tags by 17.6 s. After an incomplete reply the next poll goes to another gateway, so this one
probably went to the dead one, where a long poll is not due for 25 s. That step is inferred.

**K147, seed 71000357.** After repeated restores of old images, a store's directory had data but neither run marker, and the store refused to start. That is a cost of K119's fix. How both files were lost is not traced.
