# K6: `node remove` lost retained versions on silent stores

**Found by** models testing the operator's tools and model versions. With the leaving stores cut off or paused for 20 s, `node remove`
exited with 0 and said to erase them. Up to 44 of 61 retained versions were only there.

**Cause.** A silent store counted as holding nothing, and a version that nobody held counted as moved.

**Fix.** A version has moved only when each store that should keep it confirms its copy. Any other version blocks the removal until its
stores return or the operator runs `model forget`. That also covers a leaving store that answers but cannot read its copy at the moment.
`node remove` names the versions and updates that it waits for, with the remedy.

**Test.** `test_removal_waits_for_a_retained_version_on_silent_stores` in `tests/simulation/test_store_topology.py`.

**Cost.** A version that was lost earlier also blocks a removal until it is forgotten.
