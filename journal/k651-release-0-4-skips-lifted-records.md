# K651: a member of 0.4.0 never trains lifted records

**Found by** a model checking the documented exceptions. Of 30 records, that member trained the 20 that were not excluded. Started again after the lift, it trained none and succeeded.

**Cause.** That release knows no excluded state. It is told that the record is done, saves the answer, and never asks again ([K473](k473-lift-and-earlier-clients.md)).

**Fix.** None has been tried. No server can correct the saved answer. `exclusions lift` named the members that must upgrade or delete `record-states`.

**Closed** without a fix when [clients before 0.6.0 lost their support](oldest-served-version.md). The notice and the test with the real release were deleted; docs/upgrades.md keeps the remedy.
