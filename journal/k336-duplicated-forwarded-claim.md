# K336: the simulator's history lacked duplicated claims

**Found by** seed 5163473, which failed P5: a tag was contested before any recorded claim had won it.

**Cause.** The simulated network duplicated a claim that a gateway had forwarded. The copy won after an exclusion was lifted, and the history had only the original, which had ended earlier.

**Fix.** The network reports each duplicate, and the history gets the copy of a claim as a call with an unknown outcome. The faults and the checker are unchanged; not duplicating these frames would have removed a fault.

**Tests.** That seed, and `test_the_history_has_every_claim_that_a_shard_executes`, in `tests/simulation/test_deterministic.py`.
